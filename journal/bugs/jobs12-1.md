# jobs12-1: a write's priority made the lockers of an unrelated row time out

Status: closed

- **Finder:** a model tester (jobs). It was a regression of the fix of [jobs11-5](jobs11-5.md).
- **Symptom:** With a `lock_timeout` of 1 s, workers that hold one row for 20 ms each got 55P03.
- **Cause:** The priority could use a locker's whole timeout. The lockers then woke together, with no time left to wait for each other.
- **Fix:** A priority uses at most half of the timeout.
- **Test:** `TestPriorityLeavesALockerTimeToWaitForItsRow` (internal/sql/rowlock).
- **Cost:** Workers overtake a priority sooner, which widens the open part of [locks8-4](locks8-4.md).
