# sql-19

Status: closed

- Finder: a model tester (sql).
- Symptom: A whole `numeric` divided as an integer after `CREATE TABLE AS` through libSQL or HTTP, or after `printf`.
- Cause: NUMERIC affinity and `CAST(x AS NUMERIC)` turn 9.0 into 9.
- Fix: A computed `numeric` with fractional digits reaches SQLite as a real, and its column in such a table has no type, as in SQLite. Marking the table as typed was rejected, because a table that is created there has SQLite's typing.
- Test: `TestDefinitionsAndValuesSurviveChanges/WholeNumericInUntypedTable`.
- Costs and limits: An index on arithmetic with the text of `printf` or `strftime('%f')` must be created again to be used.
