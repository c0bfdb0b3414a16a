# locks-7: a long write reached its blocking timeout while no write waited

Status: closed

- **Finder:** a model tester (transactions), by reading.
- **Symptom:** A write that gave up after its `lock_timeout` still made the long write roll back.
- **Cause:** A table lock kept only the time at which its first write had started to wait.
- **Fix:** It keeps the waiting writes, and the time restarts once all of them are canceled.
- **Test:** `TestWriteThatHasStoppedWaitingDoesNotEndALongWrite` (internal/sql/sqltest).
- **Cost:** None.
