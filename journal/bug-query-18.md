# query-18

- Finder: a model-written review of the known defects.
- Symptom: A floating-point sum of -0 was 0. `min` can pick another of two equal numbers, and a statement can succeed where PostgreSQL refuses a constant that no row needs.
- Cause: The sum started at +0. PostgreSQL keeps the last of equal values in its physical order, and its planner evaluates constants.
- Fix: The sum is -0. The other two are open and were not attempted: neither gives another row or an unequal value, and a refusal would stop statements that work. So is a third, from seed 91488: PostgreSQL checks a `NO ACTION` key before the cascade of a later row, and SQLite after the statement, when no orphan remains.
- Test: `TestDefinitionsAndValuesSurviveChanges/NegativeZeroSum`; expected failure `TestKnownTranslationBugs/UnusedInvalidConstant`, `ForeignKeyCheckedAfterCascades`.
- Second look: The three stay, without an attempt. No stored data prevents a change, but each would copy an order of evaluation in PostgreSQL, and two of them only to refuse a statement that now leaves valid rows.
- Of the seeds 150000 to 150599, two fail (150371, 150373). In both, only PostgreSQL refuses a constant that no row needs.
