# transactions-8: `RETURNING` locked a whole FTS5 or R-Tree index

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** Other clients' inserts waited 10 s and failed with 55P03.
- **Cause:** A virtual table changes its shadow tables with nested statements, whose trigger depth is also 0, so their shared rows were locked.
- **Fix:** `recordChangedRow` ignores shadow tables and `sqlite_sequence`.
- **Test:** `TestReturningLocksNoRowOfAShadowTable` (internal/sql/sqltest).
- **Cost:** One scan of `sqlite_schema` at the first write after a schema change.
