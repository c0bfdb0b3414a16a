# translation4-6: a parameter beside both a date and a timestamp gave 42P08

Status: closed

- **Finder:** a model tester (translation).
- **Symptom:** `SET billed_on = $1 WHERE created_at <= $1` was refused. PostgreSQL and release 0.4.0 agree on its result.
- **Cause:** The conflict of the first pass was reported before the pass of [clients2-3](clients2-3.md) could infer PostgreSQL's type.
- **Fix:** After a conflict, the types are inferred in PostgreSQL's order, and the statement is translated with them.
- **Test:** `TestDefinitionsAndParametersStayUsable/ParameterBesideDateAndTimestamp`, `ParameterInClauseOrder`, and `TestMigrationsMatchPostgreSQL`.
- **Cost:** A conflict within a subquery of a result column, or of the `WHERE` clause of an `UPDATE`, still gives 42P08. Following the order there would double the work at each level.
