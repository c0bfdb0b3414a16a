# jobs-3: a batched `DELETE` let deleted keys be generated again

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** After a batched `DELETE` of the highest keys of an untyped table over the PostgreSQL protocol, the next insert reused one.
- **Cause:** That of [jobs-2](jobs-2.md), with the comment that retires keys.
- **Fix:** See jobs-2.
- **Test:** `TestBatchedDeleteRetiresKeysOfUntypedTable` (internal/sql/sqltest).
- **Cost:** None.
