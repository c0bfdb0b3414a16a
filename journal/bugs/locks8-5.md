# locks8-5: a holder with a slow query lost its row at a leader transfer

Status: open for slow writes before the lock

- **Finder:** a model tester (locks), against the fix of [query-26](query-26.md). 0.4.0 has it too.
- **Symptom:** A transaction ran a query of 1.5 s and then `FOR UPDATE`. After a leader transfer, a waiting `UPDATE` got the row, and the holder got 40001.
- **Cause:** A new leader keeps rows for one election timeout. A resumption repeated every statement once, and locked only during a second repetition.
- **Fix:** Those two repetitions omit the queries without `FOR UPDATE`. A third one, after the locks, compares all results.
- **Second fix:** The first repetition now takes the locks too, without waiting and only up to the first unavailable one, so their order stays the same. A holder that locked a row and then wrote for 3 s kept it at a transfer; before, it got 40001.
- **Test:** `TestResumedTransactionLocksItsRowsBeforeASlowStatement` and `TestResumedTransactionWaitsForItsRowsInTheirOriginalOrder` (internal/sql/sqltest).
- **Cost:** A resumed transaction with such queries repeats its writes three times instead of twice, and those queries once instead of twice.
- **Failed attempt:** With a wait of up to 20 election timeouts, a holder that wrote for 3 s before its lock kept the row. But an update of an unrelated row then waited 6.9 s instead of 0.5 s.
- **Open:** The holder can still get 40001 if the writes or locking queries up to a lock take that long, which that test shows as an expected failure, or if its node stays paused (`TestNewLeaderKeepsARowForAHolderThatStaysPaused`, test/cluster). A full fix needs replicated locks, and was not attempted.
