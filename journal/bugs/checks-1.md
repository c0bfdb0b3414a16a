# checks-1: `sqltest` hung in a test of the lock timeout

Status: closed

- **Finder:** a model tester (checks).
- **Symptom:** `TestLockTimeoutEndsTheWaitForALongWrite` waited in `writeQueue.cancel` until the test binary timed out.
- **Cause:** `blockWrite` started the timer of 1 ms before it stored `phaseQueued`, which is the race of [suspects-4](suspects-4.md).
- **Fix:** That of suspects-4. The timer also starts after the store.
- **Test:** `TestWriteThatWasCanceledWhileExecutingIsNotBlocked` (internal/sql/writer).
- **Cost:** None.
