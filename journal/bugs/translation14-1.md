# translation14-1: a virtual `TIME(n)` column of 0.4.0 could not be read

Status: closed

- **Finder:** a model developer, by reading ([leads10-6](leads10-6.md)). It was a regression of the fix of [sql-9](sql-9.md).
- **Symptom:** Selecting a virtual generated `TIME(0)` column gave 22008 for a row with `23:59:59.7`.
- **Cause:** The stored definition calls `pg_store`, which had begun to refuse a time that rounds to 24:00.
- **Fix:** Like `pg_fit`, `pg_store` has its former result, and a new translation requests the error with a prefix in the type name.
- **Test:** `TestVirtualTimeColumnOfRelease040StaysReadable`.
- **Cost:** Triggers, defaults and generated columns of 0.4.0 keep giving `00:00:00` for that time until they are created again.
