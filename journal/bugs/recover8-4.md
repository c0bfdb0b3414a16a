# recover8-4: a standalone node that waits for disk space in a spill reports itself ready

Status: closed

- **Finder:** a model tester (recovery).
- **Symptom:** a spill gets ENOSPC. The write ignores its timeout and later writes time out, but `/readyz` returns 200. Reads and backups work, and no data is lost.
- **Cause:** `newDatabaseSpaceWaiter` only logs and transfers the leadership. It sets no state that the status reads.
- **Fix:** the page store reports the wait. The node then fails `/readyz`, gives the cause, and shows itself as `STALLED`. The write goes on waiting, as the runbook says.
- **Rejected:** reporting it through `Store.GetWriterWait`. That makes a leader resign even if no other voter has space, which would interrupt reads.
- **Test:** `TestSingleNodeIsNotReadyDuringASpillWithoutDiskSpace`.
- **Cost:** a load balancer stops sending reads to such a node.
