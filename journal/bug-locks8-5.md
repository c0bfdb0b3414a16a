# locks8-5: a holder with a slow query lost its row at a leader transfer (open for slow writes)

- **Finder:** a model tester (locks), against the fix of [query-26](bug-query-26.md). 0.4.0 has it too.
- **Symptom:** A transaction ran a query of 1.5 s and then `FOR UPDATE`. After a leader transfer, a waiting `UPDATE` got the row, and the holder got 40001.
- **Cause:** A new leader keeps rows for one election timeout. A resumption repeated every statement once, and locked only during a second repetition.
- **Fix:** Those two repetitions omit the queries without `FOR UPDATE`. A third one, after the locks, compares all results.
- **Test:** `TestResumedTransactionLocksItsRowsBeforeASlowStatement` (internal/sql/sqltest).
- **Cost:** A resumed transaction with such queries repeats its writes three times instead of twice, and those queries once instead of twice.
- **Open:** The holder can still get 40001 if its writes or locking queries take that long, which that test shows as an expected failure, or if its node stays paused (`TestNewLeaderKeepsARowForAHolderThatStaysPaused`, test/cluster). A longer wait would delay every update after a leader change. A full fix needs replicated locks, and was not attempted.
