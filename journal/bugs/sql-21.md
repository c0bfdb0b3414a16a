# sql-21

Status: closed

- Finder: a model tester (sql).
- Symptom: On a table without a marker, `ORDER BY id` sorted by `CAST(id AS TEXT)`.
- Cause: It matched PostgreSQL's derived name.
- Fix: It sorts by the column.
- Test: `TestTranslationKeepsValuesOrRefuses/SortByDerivedName`.
