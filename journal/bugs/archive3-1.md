# archive3-1: a long write that renamed a table lost its row of `sqlite_sequence`

Status: closed

- **Finder:** a model tester (archive).
- **Symptom:** If another client created the table's row during the long write, it stayed under the old name, and a deleted key was generated again. No release had this bug.
- **Cause:** The fix of [jobs-6](jobs-6.md) validated only the rows that the job had changed, and those of the tables whose rows it had written. The rename had found no row to change.
- **Fix:** The row of each table that the job alters is validated too, and that table is locked after a conflict. `DROP TABLE` reads the table's pages, so it already conflicts.
- **Test:** `TestLongWriteThatRenamesATableTakesItsNewSequenceRow` (internal/sql/sqltest).
- **Cost:** A long write with `ALTER TABLE` restarts after an insert into that table if it has `AUTOINCREMENT`.
