# final13-3: workers that hold rows for over 5 s starve an update of their whole queue (open)

- **Finder:** a model tester (locks). It is a regression of the fix of [jobs12-1](bug-jobs12-1.md), and reopens a part of [locks8-4](bug-locks8-4.md).
- **Symptom:** With default settings, the `UPDATE` got 55P03 in 4 of 4 runs with holding times up to 7 s. It succeeded with up to 4 s.
- **Cause:** A priority delays a new locker for half of its timeout, which is 5 s by default. The locker then takes another row.
- **Likely fix (not attempted):** keep only `min(timeout / 2, 1 s)` of the timeout for the row. The fix of jobs12-1 stays, because that bug failed unrelated transactions.
- **Test:** `TestKnownBugLockerOvertakesAPriorityThatEndsWithinItsTimeout` (internal/sql/rowlock) is an expected failure. It shows the cause, not the 55P03.
