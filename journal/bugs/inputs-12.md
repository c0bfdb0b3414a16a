# inputs-12

Status: open

- Finder: a model tester (inputs).
- Symptom: A unique `JSONB` column accepted both `[1.0]` and `[1.00]`.
- Cause: The index compares the stored text.
- Fix: Such a column refuses a number with trailing zeros, so equal documents have equal text. A unique index on `CAST(column AS JSONB)` accepts them and compares values.
- Test: `TestDefinitionsAndValuesSurviveChanges/EqualJSONBKeys`.
- Costs and limits: The reproducer's first insert is now refused.
- Second fix: `CREATE UNIQUE INDEX` on such a column first scans it, and fails for a number with trailing zeros (`TestValuesFollowPostgreSQLOrAreRefused/UniqueIndexOnExistingDocuments`).
- Open: Such a row under an index from an earlier release conflicts with no other spelling (`TestKnownTranslationBugs/EqualJSONBKeysInEarlierRows`). Rewriting it would lose digits that PostgreSQL keeps. A search for it at each write was not attempted. Creating the index again finds it.
