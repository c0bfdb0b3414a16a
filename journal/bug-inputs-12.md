# inputs-12

- Finder: a model tester (inputs).
- Symptom: A unique `JSONB` column accepted both `[1.0]` and `[1.00]`.
- Cause: The index compares the stored text.
- Fix: Such a column refuses a number with trailing zeros, so equal documents have equal text. A unique index on `CAST(column AS JSONB)` accepts them and compares values.
- Test: `TestDefinitionsAndValuesSurviveChanges/EqualJSONBKeys`.
- Costs and limits: The reproducer's first insert is now refused. Open: a row that was stored with trailing zeros before the index or the upgrade conflicts with no other spelling (`TestKnownTranslationBugs/EqualJSONBKeysInEarlierRows`). Rewriting it would lose digits that PostgreSQL keeps.
