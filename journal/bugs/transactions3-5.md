# transactions3-5: a follower logged a statement that never ran

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** At a leader transfer, an authenticated client on a follower got a false 40001. A statement with the same result as the previous one could have run twice. It was a regression of the fix of [suspects-2](suspects-2.md), and was never released.
- **Cause:** The check of the login refused the call before it reached the transaction, which then exported its previous observation again.
- **Fix:** An observation is exported once.
- **Test:** `TestObservationIsExportedOnce` (internal/sql/sqltest).
- **Cost:** None.
