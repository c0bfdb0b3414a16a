# final13-3: workers that hold rows for over 5 s starve an update of their whole queue

Status: open

- **Finder:** a model tester (locks). It is a regression of the fix of [jobs12-1](jobs12-1.md), and reopens a part of [locks8-4](locks8-4.md).
- **Symptom:** With default settings, the `UPDATE` got 55P03 in 4 of 4 runs with holding times up to 7 s. It succeeded with up to 4 s.
- **Cause:** A priority delays a new locker for half of its timeout, which is 5 s by default. The locker then takes another row.
- **Failed attempt:** Keeping `min(timeout / 2, 1 s)` for the row reopened jobs12-1: with a `lock_timeout` of 10 s, two of four lockers that hold one row for 1 s each got 55P03.
- **Undone fix:** The delay used the whole default timeout of 10 s, and 2 of 2 updates succeeded. A model tester (jobs) then showed that lockers of free rows exceeded a `statement_timeout` of 7 s, and waited beyond the 10 s that the driver settings recommend. Failing unrelated transactions is worse than failing this update.
- **Test:** `TestKnownBugLockerOvertakesAPriorityThatEndsWithinItsTimeout` (internal/sql/rowlock) and `TestWriteOfAWholeQueueIsNotStarvedByHoldersOfOverHalfTheTimeout` (internal/sql/sqltest) are expected failures.
