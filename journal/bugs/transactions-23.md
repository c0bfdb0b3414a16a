# transactions-23: a failed `CREATE TABLE AS` left its table

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** The empty table committed.
- **Cause:** The parts of a translated schema change ran as separate statements.
- **Fix:** The savepoint of [history-3](history-3.md) covers all parts of a statement.
- **Test:** `TestFailedStatementOfATransactionHasNoEffect` (internal/sql/sqltest).
- **Cost:** None.
