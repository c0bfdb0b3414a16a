# clients2-3

Status: closed

- Finder: a model tester (clients).
- Symptom: A parameter in both `SET` and `WHERE` got the type of `SET`, so 30.00 was stored as 0.00.
- Cause: The clauses are lowered in another order than PostgreSQL analyzes them.
- Fix: If a parameter is reused, a second pass infers its type in PostgreSQL's order, and the statement is translated with that type.
- Test: `TestDefinitionsAndValuesSurviveChanges/ParameterInSeveralClauses`, `TestMigrationsMatchPostgreSQL`.
- Costs and limits: Such a statement is translated up to three times before it is cached.
