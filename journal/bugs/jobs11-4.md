# jobs11-4: a batched statement ignored key changes made while its table had another name

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** A transaction renamed the table, changed keys and renamed it back. The statement reported success, with 10 rows missed and 10 changed twice.
- **Cause:** Moves are recorded by table name, and the statement noticed a rename only if a batch ran meanwhile.
- **Fix:** A rename marks the batched statements of its table, as a drop does, so they fail at their next batch.
- **Test:** `TestBatchedStatementFailsOnlyIfItsTableHasBeenRenamed` (internal/sql/sqltest).
- **Cost:** Two queries of `sqlite_schema` for each `ALTER TABLE`. A rename that `ROLLBACK TO` undoes also fails the statement.
