# translation14-3: a unique index on several `JSONB` columns could not be created

Status: closed

- **Finder:** a model developer, by reading the check of [inputs-12](inputs-12.md).
- **Symptom:** `CREATE UNIQUE INDEX IF NOT EXISTS i ON t (a, b)` on two `JSONB` columns failed with "sub-select returns 2 columns".
- **Cause:** Two preconditions were joined as two result columns, and a third used that query as a scalar.
- **Fix:** `joinPreconditions` returns one column.
- **Test:** `TestUniqueIndexWithThreePreconditions`.
- **Cost:** None.
