# history2-1: during the upgrade, the keyed retry of a committed `batch()` was told that it had no effect

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** A batch with `SAVEPOINT` or `PRAGMA foreign_keys` committed through a node of 0.4.0. Its retry through an upgraded node got `SQLITE_ERROR`, for a key that another request had used.
- **Cause:** The stored hash is that of the request that the node builds, and the fixes of history-1 and clients-3 changed that request for these batches.
- **Fix:** For such a batch, a reused key gives `OUTCOME_UNKNOWN`.
- **Test:** `TestRetryOfABatchThatRelease040HashedDifferentlyHasAnUnknownOutcome`.
- **Cost:** The retry does not get its first result, and a key that was really reused for such a batch gets the same code.
