# query-9

Status: closed

- Finder: a model-written review of the known defects.
- Symptom: A dump of 0.3.0 loaded through psql rounded `FLOAT4` values.
- Cause: Its statements create new typed tables, and its literals looked like new input.
- Fix: A dumped row that a column would change gives 42804, with the hint to use `quorate restore`.
- Test: `TestDefinitionsAndValuesSurviveChanges/OldDumpThroughPostgreSQL`.
- Costs and limits: A table that psql creates from a dump is a new typed table, so `TEXT DEFAULT CURRENT_TIMESTAMP` stores PostgreSQL's text in later rows.
