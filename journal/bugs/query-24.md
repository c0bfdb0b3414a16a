# query-24: unrelated leader changes suspended a cleanup job

Status: closed

- **Finder:** a model-written review.
- **Symptom:** That of [core-8](core-8.md).
- **Cause:** See core-8.
- **Fix:** See core-8.
- **Test:** `TestSuspendedCleanupResumesWithoutVacuumAfterGrowingDelays` (internal/sql/sqltest).
- **Cost:** See core-8.
