# jobs11-1: a batched statement that waited for one row delayed every locker in its table

Status: closed

- **Finder:** a model tester (jobs). It was a regression of the fix of [locks8-4](locks8-4.md).
- **Symptom:** Once the statement had waited 20 s for one holder, each lock on any other row took 9.8 s.
- **Cause:** A batched statement waits again after a lock timeout. Its third wait for the same row counted as starvation, and got priority.
- **Fix:** A wait that fails resets the count of waits.
- **Test:** `TestBatchedStatementGetsNoPriorityFromWaitsForOneHolder` (internal/sql/sqltest).
- **Cost:** None.
