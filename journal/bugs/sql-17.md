# sql-17

Status: closed

- Finder: a model tester (sql).
- Symptom: `CURRENT_TIMESTAMP` became text that the date functions read as NULL.
- Cause: Queries and conditional expressions lost the keyword, and expanded views did not complete `+00`.
- Fix: Text columns of older tables get SQLite's text, and views read both forms. Find affected rows with `GLOB '*+00'`.
- Test: `TestTranslationKeepsValuesOrRefuses/ClockText`.
