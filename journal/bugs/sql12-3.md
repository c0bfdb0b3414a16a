# sql12-3: an AUTOINCREMENT table that was rebuilt without an INSERT reused keys

Status: closed

- **Finder:** a model tester (SQL). Release 0.4.0 has the bug.
- **Symptom:** An empty typed table had issued the keys 1 and 2. After a rebuild that copied nothing, its next key was 1.
- **Cause:** The fix for sql11-1 updated the new table's row in `sqlite_sequence`, which only an `INSERT` creates.
- **Fix:** The rename creates the row, as it does without `AUTOINCREMENT`.
- **Test:** `TestRebuildWithoutInsertKeepsTheRetiredKey`.
- **Cost:** None.
