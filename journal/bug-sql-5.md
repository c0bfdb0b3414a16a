# sql-5

- Finder: a model tester (sql).
- Symptom: `coalesce` or `CASE` hid SQLite's arithmetic in an untranslated definition.
- Cause: The audit tested only the form of the merged value.
- Fix: The write gives 0A000. Check amounts that such triggers and generated columns stored.
- Test: `TestTranslationKeepsValuesOrRefuses/AuditOfCoalesce`.
- Costs and limits: Still open, not attempted: a cast to an integer, and `||` (`TestKnownTranslationBugs/CastInUntranslatedDefinition`).
