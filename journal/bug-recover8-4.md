# recover8-4: a standalone node that waits for disk space in a spill reports itself ready (open)

- **Finder:** a model tester (recovery).
- **Symptom:** a spill gets ENOSPC. The write ignores its timeout and later writes time out, but `/readyz` returns 200. Reads and backups work, and no data is lost.
- **Cause:** `newDatabaseSpaceWaiter` only logs and transfers the leadership. It sets no state that the status reads.
- **Fix:** not attempted, for lack of time. `Store.GetWriterWait` could report the wait, but that also makes leaders resign, which needs fault runs.
- **Test:** `TestSingleNodeIsNotReadyDuringASpillWithoutDiskSpace`, an expected failure.
