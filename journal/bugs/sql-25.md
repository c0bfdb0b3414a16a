# sql-25

Status: closed

- Finder: a model tester (sql).
- Symptom: A foreign key from a `DATE` to a `TIMESTAMP` refused a valid row.
- Cause: SQLite compares the text of the two, which is never equal.
- Fix: The definition of such a column is refused with a hint.
- Test: `TestValuesFollowPostgreSQLOrAreRefused/DateReferencesTimestamp`.
- Costs and limits: The check needs the referenced table to exist already. Otherwise, and in a stored table, each row still gives 23503.
