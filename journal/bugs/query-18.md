# query-18

Status: open

- Finder: a model-written review of the known defects.
- Symptom: A floating-point sum of -0 was 0. `min` can pick another of two equal numbers, and a statement can succeed where PostgreSQL refuses a constant that no row needs.
- Cause: The sum started at +0. PostgreSQL keeps the last of equal values in its physical order, and its planner evaluates constants.
- Fix: The sum is -0. The other two are open: neither gives another row or an unequal value, and a refusal would stop statements that work. So is a third, from seed 91488: PostgreSQL checks a `NO ACTION` key before the cascade of a later row, and SQLite after the statement, when no orphan remains.
- Test: `TestDefinitionsAndValuesSurviveChanges/NegativeZeroSum`; expected failure `TestKnownTranslationBugs/UnusedInvalidConstant`, `ForeignKeyCheckedAfterCascades`.
- Failed attempts:
  - Constants: keeping the constant guards of a `CASE` gave PostgreSQL's 22012, but also failed `CASE WHEN $1 = 0 THEN n ELSE 100 / $1 END` with 0. A fix needs PostgreSQL's pruning of branches, and would still refuse statements that work today.
  - `min`: PostgreSQL 15 itself gave 1.00 with a scan and 1.0 with an index for the same two rows, so there is no one result to copy. No code was tried.
  - Foreign key: `RESTRICT` is SQLite's check for each row. In the `sqlite3` shell it refused to delete a parent and its child from one table, which PostgreSQL's `NO ACTION` accepts.
- Of the seeds 150000 to 150599, two fail (150371, 150373). In both, only PostgreSQL refuses a constant that no row needs.
- Second fix: Of the seeds 200000 to 200999, 200765 and 200922 failed, because no row needed an `extract` of a unit that an interval lacks. Such a unit of an interval or date fails for every value, so the translation now refuses it (`TestUnsupportedUnitIsRefusedWithoutRows`).
- Third fix: Of the seeds 210000 to 210999, 210353 had an invalid literal in a `WHERE` that no row reached. The outermost `WHERE` now evaluates its literals first, also within `AND` unless that has a constant condition (`TestInvalidLiteralInAFilterIsRefusedWithoutRows`). Parameters, `OR`, `CASE`, `coalesce` and subqueries remain open.
- Of the seeds 220000 to 220999, 220501 fails through the order of foreign key checks, and 220023 through the width of `INTEGER` ([query-13](query-13.md)).
- Of the seeds 230000 to 230999, only 230528 differs from PostgreSQL, again through the width of `INTEGER`. One `UPDATE` of seed 230566 with a very large join was not compared: PostgreSQL took 33 s, and Quorate was stopped after 13 minutes.
- Not built: Refusing every failing literal in a `CASE` would need no pruning for parameters, but would stop the assertion `CASE WHEN n > 0 THEN n ELSE 1 / 0 END`, which works in 0.4.0.
