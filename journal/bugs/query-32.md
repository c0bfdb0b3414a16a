# query-32

Status: closed

- Finder: a model-written review of the known defects.
- Symptom: The differential test passed any statement that only PostgreSQL refused with class 42, and omitted some types.
- Cause: Its tolerances were wider than the forms that SQLite's dialect adds.
- Fix: A well-typed statement passes that way only with a constant sort or group key, no error may be internal, and at most a thirtieth may be refused (a quarter outside UTC). `TestMigrationsMatchPostgreSQL` has `REAL` and `NUMERIC` without a scale. Seeds 91000 to 91999 then showed two bugs, both now refused: `json IS DISTINCT FROM` a NULL of type `json` (91224), and a `timestamptz` literal without an offset in a trigger, which ignored the zone of the session that fired it (91501).
- Test: `TestGeneratedStatementsMatchPostgreSQL`, `TestDefinitionsAndValuesSurviveChanges/DistinctJSON`, `TestLiteralInTriggerDependsOnClientTimeZone`.
- Costs and limits: The test still trims `CHAR(n)`, orders floating-point sums, avoids ties, accepts ill-typed statements and `json_each` on arrays, and does not compare two SQLSTATEs, since either system may find another invalid value first.
