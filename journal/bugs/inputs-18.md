# inputs-18: a batched statement changed a locked row

Status: closed

- **Finder:** a model tester (inputs).
- **Symptom:** The holder of `FOR UPDATE` got 40001.
- **Cause:** The steps of jobs ran without an owner of row locks, which ignores them.
- **Fix:** Batches, long writes and schema changes check the rows that they have changed before they commit, wait outside the writer, and repeat the step.
- **Test:** `TestJobsWaitForRowLocks` (internal/sql/sqltest).
- **Cost:** A long write keeps 8 bytes for each changed row, up to 1,048,576, and restarts if the holder changes one of its pages. Without `lock_timeout` a batch waits for as long as the row is locked, because an error would leave the statement half done.
- **Notes:** A job releases its table lock before it waits, since the holder's commit may be waiting for that lock. The reproducer is obsolete: it waits for the batched statement before the holder continues, so it now waits until the idle holder is rolled back.
