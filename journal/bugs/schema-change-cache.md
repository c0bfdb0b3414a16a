# schema-change-cache: a schema change makes every connection compile its statements again

Status: open

- **Finder:** a benchmark with 2,000 tables.
- **Symptom:** Two `CREATE TABLE` a second raise the p99 of transactions. [commit-path](../decisions/commit-path.md#large-schemas) has the figures.
- **Cause:** A session parses only the changed tables, but still empties its statements and layouts. That this causes the remaining delay is inferred, not measured.
- **Test:** `TestNewTableKeepsTheCachedStatementsOfOtherTables` (internal/sql/sqltest), an expected failure. It checks the cache and no latency.
