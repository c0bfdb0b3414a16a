# sql-13

Status: closed

- Finder: a model tester (sql).
- Symptom: `unixepoch(x, 'subsec')` stored a fraction in an integer column.
- Cause: Its result was declared an integer.
- Fix: It is converted. Find affected rows with `typeof(column) = 'real'`.
- Test: `TestTranslationKeepsValuesOrRefuses/SubsecondEpoch`.
