# query-34: the generated job test tolerated conflicts and omitted keys

Status: closed

- **Finder:** a model-written review.
- **Symptom:** The test accepted any conflict after a concurrent write, and checked no generated key.
- **Cause:** Its reference, plain SQLite, generates other keys, and it discarded the results of a transaction that had a conflict.
- **Fix:** A conflict is accepted only if the reference gives other results after the concurrent write. A second seeded test refuses any key that was issued before, across long and concurrent writes.
- **Test:** `TestGeneratedWorkloadsEqualPlainSQLite` and `TestGeneratedWorkloadsNeverIssueAKeyTwice` (internal/sql/sqltest).
- **Cost:** About a second of test time.
- **Notes:** Shadow tables are still checked only through `integrity_check` and queries, because their bytes depend on when buffers are flushed. CI still runs two seeds.
