# sequences-1: `RENAME TO` changed the meaning of a trigger's upsert

Status: closed

- **Finder:** `TestSchemaChangeSequencesMatchPostgreSQL`, seeds 10 and 33.
- **Symptom:** After the table of the upsert was renamed, `SET n = n + excluded.n` doubled the total instead of adding the new amount, without an error and through every protocol.
- **Cause:** SQLite resolves `excluded` to that table, and rewrites the qualifier with the table's other names. `sqlite3` 3.40.1 does the same.
- **Fix:** The session records these tokens before a rename and restores them in the same statement. A trigger that was already rewritten cannot be told from one that was written so.
- **Test:** `TestDefinitionsAndParametersStayUsable/RenamedTargetOfUpsertInTrigger`.
- **Cost:** Such a rename reloads the schema once more.
