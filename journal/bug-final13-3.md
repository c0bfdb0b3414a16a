# final13-3: workers that hold rows for over 5 s starved an update of their whole queue

- **Finder:** a model tester (locks). It is a regression of the fix of [jobs12-1](bug-jobs12-1.md), and reopens a part of [locks8-4](bug-locks8-4.md).
- **Symptom:** With default settings, the `UPDATE` got 55P03 in 4 of 4 runs with holding times up to 7 s. It succeeded with up to 4 s.
- **Cause:** A priority delayed a new locker for half of its timeout, which is 5 s by default. The locker then took another row.
- **Fix:** Only a `lock_timeout` is halved. The default timeout restarts with each holder of the row, so the delay may use all of it. With ten workers that hold rows for 3 to 7 s, 2 of 2 updates succeeded in 16 s; before, one of 2 got 55P03 after 53 s.
- **Failed attempt:** Keeping `min(timeout / 2, 1 s)` for the row reopened jobs12-1: with a `lock_timeout` of 10 s, two of four lockers that hold one row for 1 s each got 55P03.
- **Test:** `TestLockerWithTheDefaultTimeoutWaitsForALongPriority` and `TestLongPriorityFailsNoLockerOfAContendedRow` (internal/sql/rowlock).
- **Cost:** A locker without `lock_timeout` can wait 10 s for such a write instead of 5 s. Workers that set one remain the open part of locks8-4.
