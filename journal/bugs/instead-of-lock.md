# instead-of-lock: `RETURNING` on a view locked no row

Status: closed

- **Finder:** a lead of a model tester, reproduced by a model developer.
- **Symptom:** After `UPDATE` or `DELETE` of a view with `RETURNING` in a transaction, another write could change the underlying row, so the holder could conflict.
- **Cause:** Only changes outside triggers were locked, and an `INSTEAD OF` trigger makes all of them.
- **Fix:** An `UPDATE` or `DELETE` locks the rows that it changed at the lowest trigger depth. Deeper ones, such as a shared counter, stay unlocked.
- **Test:** `TestReturningLocksTheRowsOfAnInsteadOfTrigger` (internal/sql/sqltest).
- **Cost:** Every row that the `INSTEAD OF` trigger itself updates is locked, also one that the view does not show.
