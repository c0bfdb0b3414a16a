# jobs11-5: a locker waited twice its `lock_timeout` while a write had priority

Status: closed

- **Finder:** a model tester (jobs). It was a regression of the fix of [locks8-4](locks8-4.md).
- **Symptom:** With a `lock_timeout` of 3 s, 55P03 came after 6 s.
- **Cause:** The wait for the priority and the wait for the row each had the whole timeout.
- **Fix:** The wait for a priority counts towards the first wait for a row.
- **Test:** `TestPriorityDelayCountsTowardsTheLockTimeout` (internal/sql/rowlock).
- **Cost:** It caused [jobs12-1](jobs12-1.md).
