# sql-24

Status: closed

- Finder: a model tester (sql).
- Symptom: `n INTEGER UNIQUE DEFERRABLE INITIALLY DEFERRED` deferred the foreign key of an earlier column, and not the unique key.
- Cause: SQLite applies the clause to the latest foreign key of the table.
- Fix: The PostgreSQL protocol refuses the clause unless it follows `REFERENCES` or changes nothing.
- Test: `TestValuesFollowPostgreSQLOrAreRefused/DeferredUniqueKey`.
- Costs and limits: Stored tables, and statements in SQLite's dialect, keep SQLite's meaning.
