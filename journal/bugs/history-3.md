# history-3: a failed statement was half applied and committed

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** A multi-row `UPDATE` of a `STRICT` table failed at its third row, and `COMMIT` stored the first two.
- **Cause:** SQLite keeps earlier rows after `OR FAIL`, and after an error for which it has opened no statement journal.
- **Fix:** From a transaction's first failed statement on, each write runs in a savepoint that a failure rolls back, also in the replay at the commit. That first failure is undone by replaying the log before the next statement.
- **Test:** `TestFailedStatementOfATransactionHasNoEffect` (internal/sql/sqltest).
- **Cost:** A transaction that continues after a failed write runs its earlier statements once more.
- **Notes:** A savepoint around every write was rejected: the commit would need a journal for each transaction. A replay after every failure would take quadratic time.
