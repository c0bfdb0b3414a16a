# query-27: row locks did not exclude every write

Status: closed

- **Finder:** a model-written review.
- **Symptom:** Jobs, and the statements after the first of a request that is not atomic, changed locked rows, and the holder got 40001.
- **Cause:** For jobs, see [inputs-18](inputs-18.md). A request could not start again once one of its transactions had committed on the writer.
- **Fix:** Such a request is never replicated before its end, so the writer now restores the pages that it has written from a pinned version. The request then waits and starts again.
- **Test:** `TestLaterStatementOfARequestThatIsNotAtomicWaitsForRowLocks` and `TestJobsWaitForRowLocks` (internal/sql/sqltest).
- **Cost:** Such a request pins one version and lists the pages that it writes. A lock timeout fails all of it.
- **Notes:** Two further gaps are in [locks-5](locks-5.md). The lease of `FOR SHARE` and the wait of `SKIP LOCKED` are the documented behavior, and are unchanged.
