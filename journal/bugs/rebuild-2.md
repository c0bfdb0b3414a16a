# rebuild-2: Kysely's introspection missed `AUTOINCREMENT` after a typing marker

Status: closed

- **Finder:** a model tester, as a lead from [clients10-1](clients10-1.md).
- **Symptom:** `isAutoIncrementing` was false for the first column of a marked table.
- **Cause:** Kysely takes the first word of the column's text for its name, and that was `/*`.
- **Fix:** its query is in `ormSchemaQueries`, so it receives the marker as a constraint.
- **Failed attempt:** an exact match passed the engine's test but not Kysely's, because the router replaces double quotes with backticks.
- **Tests:** `TestKyselyReadsNoCommentBeforeTheFirstColumn`, and `kysely.js` in `test/orms`.
- **Cost:** none.
