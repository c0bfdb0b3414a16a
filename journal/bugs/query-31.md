# query-31

Status: open

- Finder: a model-written review of the known defects.
- Symptom: 0.4.0 refuses some statements that 0.3.0 answered.
- Cause: 0.3.0 answered each correctly for only some inputs.
- Fix: These are accepted again, because their result is known for every input: `DELETE ... RETURNING` of plain columns outside foreign keys, under the table's own `ON DELETE SET NULL`; a prefix `LIKE` on `CHAR` values of several lengths; a floating-point part after two compared parts of a compound query; a nested `FOR UPDATE` or `FOR SHARE` outside an interactive PostgreSQL transaction; and a definition after `RENAME` under a view that it reads.
- Test: `TestDefinitionsAndParametersStayUsable/ReturningWithOwnSetNull`, `PrefixOfMixedPaddedText`, `NestedLockOutsideTransaction`, `RenameUnderCopiedView`, and `TestDefinitionsAndValuesSurviveChanges/LateFloatInValues`.
- Open: The other refusals stay; each has a hint and changes nothing. In a run against PostgreSQL 15, 0.3.0 was wrong for `1 << 40`, `concat` of such `CHAR` values and the `FLOAT4` 1234567.89, so accepting them would silently change an old program's result. It was right for samples of `random()` in `GROUP BY` or a join, `like(a, b)`, the text of an unscaled `NUMERIC`, an upsert that changes its conflict target, and `RETURNING` under an own `ON DELETE CASCADE`. That depends on the rows or the plan, which a translation does not know. Expected failures: `TestKnownTranslationBugs/RefusedShift` and `RefusedChangeOfConflictTarget`.
