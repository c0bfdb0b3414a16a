# sql7-4: a `DELETE` counted the rows of a common table with its target's name

- **Finder:** a model tester (SQL), against the fixes of [query-20](bug-query-20.md) and [inputs-12](bug-inputs-12.md).
- **Symptom:** `WITH t AS (...) DELETE FROM t ...` reported 3 rows for 1. A partial unique `JSONB` index was refused for a row outside it.
- **Cause:** In the counting query, the common table hid the target. The check of existing documents ignored the index's condition.
- **Fix:** The counting query qualifies the target with `main`, and the check has the condition.
- **Tests:** `TestValuesFollowPostgreSQLOrAreRefused/RowCountWithCommonTableOfTheSameName` and `PartialUniqueIndexOnExistingDocuments`.
- **Cost:** None.
- **Open:** A `DELETE` through an `INSTEAD OF` trigger reports 0 rows, as in SQLite. Not attempted; expected failure `TestKnownTranslationBugs/RowCountOfView`.
