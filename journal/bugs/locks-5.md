# locks-5: a large write, and the eighth attempt of any write, changed locked rows

Status: closed

- **Finder:** a model-written review of the fix of [query-27](query-27.md).
- **Symptom:** The holder of a `FOR UPDATE` or `RETURNING` lock got 40001, because a write had changed its row.
- **Cause:** Only a write's first 1,048,576 changed rows were compared with the locks. A write that had waited seven times, each time for other rows, ignored all locks so that it would not starve.
- **Fix:** Further rows go into a Bloom filter, which is compared with every lock. No attempt ignores an exclusive lock. After eight attempts whose waits together have lasted for the lock timeout, the write fails with 55P03. That last attempt ignores automatic locks, which must cause no error.
- **Test:** `TestWriteOfManyRowsWaitsForTheLockOfItsLastRow` and `TestWriteThatFindsAnotherLockedRowAtEachAttemptChangesNone` (internal/sql/sqltest).
- **Cost:** Such a large write takes 16 MiB more, and can wait for a row that it does not change: by calculation, for 2% of the locks at 10 million rows. The first version starved writes to a busy queue: see [jobs7-4](jobs7-4.md).
