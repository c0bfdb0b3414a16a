# history6-1: after a restore, the marked retry of a batched statement ran again

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** Rows were changed twice, if the cluster had stored no other idempotency key.
- **Cause:** A restore recorded the loss of keys only if the key table had any. The key of a running batched statement is only in its job record.
- **Fix:** Those keys count too.
- **Test:** `TestMarkedRetryOfABatchedStatementDoesNotRunAfterARestore` (internal/sql/sqltest).
- **Cost:** None.
