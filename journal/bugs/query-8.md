# query-8

Status: open

- Finder: a model-written review of the known defects.
- Symptom: Old tables keep the former meaning of `CHAR(n)`, `FLOAT4` and `CURRENT_TIMESTAMP`.
- Cause: Their rows were stored with it.
- Fix: None; the difference stays. A unique index can hold both `'a'` and `'a '`, a `FLOAT4` column holds digits that rounding would lose, and a text column would mix two forms of a time.
- Test: expected failure `TestKnownTranslationBugs/OldPaddedColumn`.
- New tables: They have PostgreSQL's comparisons. Padding their results would change the strings that programs written for 0.4.0 read, and a limit on a bare `CHAR` would refuse existing rows at a rebuild.
