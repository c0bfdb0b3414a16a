# jobs7-3: key changes are refused during a batched statement (partly open)

- **Finder:** a model tester (jobs). It is a cost of the fix of [query-17](bug-query-17.md).
- **Symptom:** The 2,730th change of a status in a primary key got 53000 during a backfill. So did a renumbering during the rebuild of a table that had a conditional trigger.
- **Cause:** The list of moved keys is limited to 120 KiB, and a key that moved ahead of the cursor stays until the cursor reaches it.
- **Fix:** A statement that would assign the same values again, on a table without update triggers, stops listing visited rows at half the limit. The copy of a rebuild refuses no write, whatever further triggers its table has.
- **Test:** `TestWriteThatMovesTooManyRowsOfABatchedStatementIsRefused`, and `TestWritesThatMoveManyVisitedRowsContinueDuringABatchedStatement` (internal/sql/sqltest), whose last case is an expected failure.
- **Cost:** Such a statement can then visit and count a row twice.
- **Open:** During a statement such as `SET n = n + 1`, writes beyond the limit are still refused; 0.4.0 changed those rows twice. A list without a limit needs pages of its own, because each change rewrites the job records. There was no time to build that.
