# core-8: four leader changes suspended a cleanup until an operator ran `VACUUM`

Status: closed

- **Finder:** a model-written review.
- **Symptom:** The pages of a dropped table or a long write stayed unfreed, and `integrity_check` failed, without a time limit.
- **Cause:** Each term that ended at the same pages counted as ended by the cleanup, and the fourth suspended it for good.
- **Fix:** Every suspension ends by itself. It lasts 10 s, and doubles with each further term up to 640 s.
- **Test:** `TestSuspendedCleanupResumesWithoutVacuumAfterGrowingDelays` (internal/sql/sqltest). It replaces the test that expected the permanent suspension.
- **Cost:** A cleanup that does end its leader would do so again every 640 s. [query-25](query-25.md) makes that less likely.
- **Notes:** A batched statement still fails after three leaders have stopped at the same rows, as the manual promises. It has a client that gets the error and the row count.
