# jobs7-3: key changes are refused during a batched statement (open)

- **Finder:** a model tester (jobs). It is a cost of the fix of [query-17](bug-query-17.md).
- **Symptom:** The 2,730th change of a status in a primary key got 53000 during a backfill. So did a renumbering during the rebuild of a table that had a conditional trigger. 0.4.0 accepted such writes, but could miss their rows or change them twice.
- **Cause:** The list of moved keys is limited to 120 KiB, and a key that moved ahead of the cursor stays until the cursor reaches it.
- **Fix:** None. An attempt left rows unlisted where a missed or second visit seemed harmless. It gave wrong results ([locks8-1](bug-locks8-1.md)) and was undone. The bitmap of [jobs7-2](bug-jobs7-2.md) holds only rowids. A list without a limit needs pages of its own, because each change rewrites the job records. There was no time to build that.
- **Test:** `TestWritesThatMoveManyVisitedRowsContinueDuringABatchedStatement` (internal/sql/sqltest), an expected failure.
