# sql-19

- Finder: a model tester (sql).
- Symptom: A whole `numeric` divides as an integer after `CREATE TABLE AS` through libSQL or HTTP, or after `printf`.
- Cause: NUMERIC affinity stores 9.0 as 9.
- Fix: None; the bug is open, and there was no time for an attempt.
- Test: `TestKnownTranslationBugs/WholeNumericInUntypedTable`.
