# inputs-19: `integrity_check` in a write reported false damage

Status: closed

- **Finder:** a model tester (inputs).
- **Symptom:** After `DROP TABLE`, or beside a job, the check reported pages as never used.
- **Cause:** The writer's freelist hides the pages that jobs have reserved, and the pages of a dropped object are in no tree and not yet free. Only a read waited for them.
- **Fix:** The authorizer asks the owner of the connection before each check of the whole file. An atomic write becomes a job that waits for the cleanups. If pages are still held then, or the statement cannot wait, it is refused with a hint.
- **Test:** `TestIntegrityCheckInWriteReportsNoPagesOfJobs` (internal/sql/sqltest).
- **Cost:** Such a check can be refused as overload.
