# inputs-9

Status: closed

- Finder: a model tester (inputs).
- Symptom: An upsert without a conflict target, or with two clauses, updated a row twice.
- Cause: The duplicate check covers one named key.
- Fix: These forms are refused for several rows.
- Test: `TestTranslationKeepsValuesOrRefuses/UpsertWithoutSingleTarget`.
- Costs and limits: Stored triggers, and unmarked tables through libSQL and HTTP, keep SQLite's result.
