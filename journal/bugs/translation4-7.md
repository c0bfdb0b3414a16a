# translation4-7: a definition that stores `CAST(boolean AS integer)` as text refused every write

Status: closed

- **Finder:** a model tester (translation).
- **Symptom:** Each write that fired such a trigger or generated column gave 0A000, also after it was created again. Release 0.4.0 stored `'1'`.
- **Cause:** The audit of [sql-5](sql-5.md) took the translator's own `CAST(column AS TEXT)` for an untranslated cast of a boolean.
- **Fix:** The audit accepts that cast in a definition that is known to be translated: its table was created typed, or it is a trigger with a dependency comment or a translated call.
- **Test:** `TestDefinitionsAndParametersStayUsable/BooleanCastInTrigger`.
- **Cost:** Without such evidence, as in a generated column of a table from 0.3.0, the two have the same text and the write is still refused. `CASE WHEN b THEN 1 ELSE 0 END` works.
