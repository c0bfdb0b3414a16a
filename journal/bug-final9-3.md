# final9-3: a batched statement misses a row that a trigger replaces after many deletions (open)

- **Finder:** a model tester (final check).
- **Symptom:** a trigger deletes 20 rows and then replaces another. That row keeps its value, and the job reports success.
- **Cause:** the fix of [jobs7-2](bug-jobs7-2.md) collects deletions for each outer statement, not for each step of a trigger, and drops the move beyond 16.
- **Likely fix:** keep the newest deletions, or report the table as truncated so that the job fails. Not attempted.
- **Test:** `TestBatchedStatementVisitsARowThatATriggerReplacesAfterManyDeletions`, an expected failure.
