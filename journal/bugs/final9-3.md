# final9-3: a batched statement missed a row that a trigger replaced after many deletions

Status: closed

- **Finder:** a model tester (final check).
- **Symptom:** A trigger deleted 20 rows and then replaced another. That row kept its value, and the job reported success. By the same mistake, a visited row was changed twice if its new rowid was one that the trigger had just freed.
- **Cause:** The fix of [jobs7-2](jobs7-2.md) collects deletions for each outer statement, not for each step of a trigger. It dropped the move after more than 16 deletions, or if the new rowid was among them.
- **Fix:** The newest 16 deletions are kept. A generated rowid removes its own deletion and the earlier ones, which cannot be conflicts of that insertion.
- **Test:** `TestBatchedStatementVisitsARowThatATriggerReplacesAfterManyDeletions` (internal/sql/sqltest).
- **Cost:** None.
