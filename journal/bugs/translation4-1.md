# translation4-1: `RENAME COLUMN` confused the dependencies of a view or trigger

Status: closed

- **Finder:** a model tester (translation).
- **Symptom:** After `customers.id` was renamed to a name that a joined table has, the view or trigger gave 0A000. Release 0.4.0 answered.
- **Cause:** The fix of [sql-1](sql-1.md) records each dependency by token numbers, and found those tokens by their bare names. Columns and tables of one name shared the last such token.
- **Fix:** `indexDefinition` resolves the names in the translated text, and each dependency records the tokens of its own reference. The format is unchanged. A longer `VARCHAR`, and a new generated column in a trigger's target, no longer outdate a definition.
- **Test:** `TestDefinitionsAndParametersStayUsable/RenamedColumnOfAJoinedTable`, `RenamedColumnOfTriggerTarget`, `TableWithNameOfColumn`, and `TestSchemaChangeSequencesMatchPostgreSQL`.
- **Cost:** Creating a view or trigger takes a second pass. One that a development build up to 046bd49 stored keeps its token numbers until it is created again.
