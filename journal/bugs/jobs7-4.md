# jobs7-4: an update of a whole queue table starved

Status: closed

- **Finder:** a model tester (jobs). It is a regression of the fix of [locks-5](locks-5.md).
- **Symptom:** With 16 workers that lock new rows, the `UPDATE` always failed after 10 s, and blamed one long holder.
- **Cause:** Each attempt found rows that were inserted and locked during its wait.
- **Fix:** From its seventh wait on, a write has priority: a transaction without a lock in its tables waits for it, for at most 1 s. Ten bits of a lock's key now identify the table. The final error names its real cause.
- **Test:** `TestWriteOfAWholeQueueIsNotStarvedByItsWorkers` (internal/sql/sqltest).
- **Cost:** Meanwhile, lockers of other rows in those tables wait too, within their own limits ([locks8-3](locks8-3.md)). By hash, so do those of one other table in 1,024.
