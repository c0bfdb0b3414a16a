# sql7-4: a `DELETE` counted the rows of a common table with its target's name

Status: open

- **Finder:** a model tester (SQL), against the fixes of [query-20](query-20.md) and [inputs-12](inputs-12.md).
- **Symptom:** `WITH t AS (...) DELETE FROM t ...` reported 3 rows for 1. A partial unique `JSONB` index was refused for a row outside it.
- **Cause:** In the counting query, the common table hid the target. The check of existing documents ignored the index's condition.
- **Fix:** The counting query qualifies the target with `main`, and the check has the condition.
- **Tests:** `TestValuesFollowPostgreSQLOrAreRefused/RowCountWithCommonTableOfTheSameName` and `PartialUniqueIndexOnExistingDocuments`.
- **Cost:** None.
- **Views:** A write through an `INSTEAD OF` trigger reported 0 rows, as in SQLite. Over the PostgreSQL protocol, `INSERT`, `UPDATE` and `DELETE` now report the rows that they select (`TestWriteThroughAViewCountsItsRows`). Except for `VALUES`, that evaluates the selection twice.
- **Elsewhere:** A volatile call in a trigger disabled the count, but only for the first statement after a schema change (`TestVolatileTriggerDoesNotChangeTheRowCountOfACascade`).
- **Open:** The count of a view stays 0 through libSQL and HTTP, and where a second evaluation could differ: with a volatile function, `WHEN`, `OR IGNORE`, `RAISE(IGNORE)`, or several tables after `UPDATE ... FROM`. Expected failure: `TestKnownTranslationBugs/RowCountOfView`.
- **Failed attempt:** Refusing a write to a view whose rows cannot be counted stopped a plain `UPDATE v SET n = 2` (`TestViewCountsNoSkippedRow`). Such writes change the right rows, and the server cannot tell whether a client reads the count. Counting inside SQLite's trigger execution was not tried.
