# sql-18

Status: closed

- Finder: a model tester (sql).
- Symptom: A recursive query that started from an untyped value ignored its stop condition.
- Cause: Its rows became exact text after the recursive term was lowered.
- Fix: It gives 42804 with the cast to write.
- Test: `TestTranslationKeepsValuesOrRefuses/RecursionFromDynamicValue`.
