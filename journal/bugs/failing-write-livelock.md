# failing-write-livelock: a failing write repeated forever behind a queued table lock

Status: closed

- **Finder:** the comparison with PostgreSQL at read committed, in 3 of 239 runs with other seeds than its usual ones. No release had the bug.
- **Symptom:** A write that violated a constraint used a whole processor until its timeout, if a `LOCK TABLE` was queued for its table and waited for its transaction. All three transactions stayed blocked.
- **Cause:** A write waits for its tables before it may fail. It overtook the queue to resolve the deadlock, released the lock and ran again, as after any wait. Each attempt did the same.
- **Fix:** After such a wait the table stays locked.
- **Test:** `TestFailingWriteOvertakesATableLockThatWaitsForItsTransaction`.
- **Unexplained:** 7 of 114 other sets of seeds differ from PostgreSQL, with and without the fix. Those that were read fit the test's order of statements that end in one step; none was replayed in the other order.
