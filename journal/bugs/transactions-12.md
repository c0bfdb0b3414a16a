# transactions-12: `ROLLBACK TO` failed after a canceled write

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** After `lock_timeout` or `statement_timeout` in a write, `ROLLBACK TO` gave 0A000.
- **Cause:** SQLite rolls back the whole transaction when a write is interrupted, so `runLocked` ended it.
- **Fix:** The statement stays out of the log, and the next statement first replays the log on the same version. A write that has already returned a row still ends the transaction, because the commit could not validate that row.
- **Test:** `TestTransactionContinuesAfterTheTimeoutOfAWrite` (internal/sql/sqltest).
- **Cost:** One replay for each canceled write, within the timeout of the next statement.
