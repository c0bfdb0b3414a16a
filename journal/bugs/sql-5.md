# sql-5

Status: closed

- Finder: a model tester (sql).
- Symptom: `coalesce`, `CASE`, a cast or `||` hid SQLite's typing in an untranslated definition.
- Cause: The audit tested only the form of a merged value, and inspected neither casts nor concatenation.
- Fix: The write gives 0A000 for arithmetic on such a value, a cast of a `numeric` that should round, and the text of a `boolean` or of a `numeric` with a scale.
- Test: `TestTranslationKeepsValuesOrRefuses/AuditOfCoalesce`, `TestDefinitionsAndValuesSurviveChanges/CastInUntranslatedDefinition`.
- Costs and limits: A plain copy to a text column, as in a history trigger, keeps SQLite's text: refusing it would stop working triggers.
