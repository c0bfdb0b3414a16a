# jobs7-3: key changes were refused during a batched statement

Status: open for one very large transaction

- **Finder:** a model tester (jobs). It was a regression of the fix of [query-17](query-17.md).
- **Symptom:** The 2,730th change of a status in a primary key got 53000 during a backfill. So did a renumbering during the rebuild of a table that had a conditional trigger. 0.4.0 accepted such writes, but could miss their rows or change them twice.
- **Cause:** The moved keys were part of the job records, which each change rewrites, and were therefore limited to 120 KiB.
- **Fix:** They are rows of a second SQLite database in the system space, which commits and rolls back together with the write. It replaces the bitmap of [jobs7-2](jobs7-2.md) too. A batch reads its moved keys in its own step, and divides its range so that one statement skips at most 32 rows. Format 3 of `moves/ID` only says whether the table exists. Earlier releases ignore that record and those pages.
- **Failed attempt:** Leaving rows unlisted where a missed or second visit seemed harmless gave wrong results ([locks8-1](locks8-1.md)).
- **Test:** `TestWritesThatMoveManyVisitedRowsContinueDuringABatchedStatement`, `TestMovedKeysSurviveALeaderChangeAndEndWithTheirJob` and `TestMovedKeysOfARevertedWriteAreDiscarded` (internal/sql/sqltest).
- **Cost:** Once a statement has a table, each changed key takes two statements on it, on the writer. A large write leaves most of them to the job ([jobs11-3](jobs11-3.md)). The pages of a finished statement's table are freed only once no running statement has a table.
- **Open:** One transaction that changes more than 16 MiB of keys is still refused, because its moves are held in memory and appended to the backlog in one step of the writer. A higher limit would raise both costs in proportion. Removing it needs moves that are stored before the commit, which was not attempted. `TestOneWriteOfAnySizeMovesRowsDuringABatchedStatement` is the expected failure.
