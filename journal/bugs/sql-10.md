# sql-10

Status: closed

- Finder: a model tester (sql).
- Symptom: The cast of a `julianday()` difference rounded in a subquery or view.
- Cause: The rule searched the SQL text and used the reader's dialect.
- Fix: It truncates wherever the text is in SQLite's dialect.
- Test: `TestTranslationKeepsValuesOrRefuses/DayCountCast`.
- Costs and limits: A quotient of `unixepoch` values is a `numeric`, and still rounds.
