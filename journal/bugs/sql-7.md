# sql-7

Status: closed

- Finder: a model tester (sql).
- Symptom: In an `INSTEAD OF INSERT` trigger, a computed `numeric` was less than every constant.
- Cause: The write passed the stored form, and the trigger expected the canonical one.
- Fix: It compares correctly. Check rows that such triggers accepted.
- Test: `TestTranslationKeepsValuesOrRefuses/InsertIntoComputedViewColumn`.
