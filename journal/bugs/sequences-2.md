# sequences-2: a dumped view that sums a `numeric` did not load over the PostgreSQL protocol

Status: closed

- **Finder:** `TestSchemaChangeSequencesMatchPostgreSQL`, seeds 22 and 43.
- **Symptom:** `CREATE VIEW` with the stored text gave 42803 if the view had `GROUP BY` or another aggregate.
- **Cause:** The translator did not know that its own `pg_numeric_sum` and its like are aggregates.
- **Fix:** `isAggregate` includes them.
- **Test:** `TestDefinitionsAndParametersStayUsable/DumpedViewWithSum`.
