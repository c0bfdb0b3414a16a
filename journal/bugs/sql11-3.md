# sql11-3: a write to a view counted a row that no trigger handled

Status: closed

- **Finder:** a model tester (SQL). It is a regression of the fix of [sql7-4](sql7-4.md).
- **Symptom:** with `INSTEAD OF UPDATE ... WHEN old.worker IS NULL`, two workers both got `UPDATE 1` for one job. `INSERT OR IGNORE` counted duplicates.
- **Cause:** only `RAISE(IGNORE)` disabled the count of the selected rows.
- **Fix:** `WHEN` and `OR IGNORE` disable it too, so they report 0, as in 0.4.0.
- **Test:** `TestViewCountsNoSkippedRow`.
- **Cost:** a counted write to a view can get 40001 when its count changes, as one to a table does.
