# storage-7: a leader change left the pages of a job unerased

Status: closed

- **Finder:** a model tester (storage).
- **Symptom:** After a leader change during "freeing pages", the deleted rows of a long `DELETE` stayed on disk. So did the pages of an interrupted index build.
- **Cause:** Only the leader's memory listed the free pages that still held data.
- **Fix:** A job record says that such pages may exist, from a job's first reservation until the last is released. A leader that finds it erases each leaf of the freelist that is not zero and that nothing has written since its term began.
- **Test:** `TestNextLeaderErasesThePagesOfALongWrite` and `TestNextLeaderErasesThePagesOfAnInterruptedIndexBuild` (internal/sql/sqltest).
- **Cost:** One more log entry for each job. After a leader change during a job, the new leader reads every free page once. The record is new; 0.4.0 ignores and keeps it.
- **Notes:** The list of free pages alone is not enough: a job of the new leader stores its pages while they still count as free.
