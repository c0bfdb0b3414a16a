# sql-6

Status: closed

- Finder: a model tester (sql).
- Symptom: A computed or untyped timestamp lost its time of day next to a `DATE`.
- Cause: It took the other operand's type.
- Fix: It compares as a timestamp, and `coalesce` or `UNION` fails instead of truncating.
- Test: `TestTranslationKeepsValuesOrRefuses/DateAndComputedTimestamp`.
