# transactions-22: `SELECT *` had outdated columns after `ROLLBACK TO`

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** After an undone `DROP COLUMN` and `ALTER COLUMN`, values came under other columns' names.
- **Cause:** SQLite did not reload the schema at `ROLLBACK TO` once `EditSchema` had reset it, so the next statement was compiled and described against the undone schema.
- **Fix:** `discardUndoneState` reloads the schema after each `ROLLBACK TO` in a transaction that has changed it.
- **Test:** `TestRollbackToReloadsAnEditedSchema` (internal/sql/sqltest).
- **Cost:** None.
