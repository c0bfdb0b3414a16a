# query-15

Status: open

- Finder: a model-written review of the known defects.
- Symptom: An upsert without a conflict target, or with two clauses, updated a row twice.
- Cause: The duplicate check covers one named key.
- Fix: These forms are refused for several rows.
- Test: `TestTranslationKeepsValuesOrRefuses/UpsertWithoutSingleTarget`.
- Costs and limits: PostgreSQL has neither form, so on an unmarked table they keep SQLite's result. Open: a trigger from 0.3.0 or from SQLite still applies both rows (`TestKnownTranslationBugs/UpsertInOldTrigger`). Stored definitions are promised to keep their meaning, and existing totals depend on it.
- Considered: A refusal of such a trigger, always or only for equal keys, would stop one that posts a debit and a credit with one upsert, whose balance is right today.
