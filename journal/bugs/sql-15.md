# sql-15

Status: closed

- Finder: a model tester (sql).
- Symptom: `NOT IN ((SELECT ...))` selected no row for an empty subquery.
- Cause: The parser read a list of one scalar.
- Fix: It is read as a subquery.
- Test: `TestTranslationKeepsValuesOrRefuses/ParenthesizedSubquery`.
