# orms15-1: a rebuild in one transaction generated a deleted key again

Status: partly open

- **Finder:** a model tester (ORMs), in the fix of [rebuild-1](rebuild-1.md).
- **Symptom:** after the deletion of key 3, a transaction renamed the table, created it again, copied the rows and kept the old table. The next key was 3.
- **Cause:** the new table inherited the retired key only at the drop of the old one.
- **Fix:** it also inherits the key after an insert that reads the renamed table (`inheritSourceKey`).
- **Still open:** a rebuild that copies the rows out, drops the table, creates it and copies them back. The code also follows only one rename before the copy. Rename a copy to the table's name instead.
- **Failed attempt:** `CREATE TABLE` inherited the key if a write to another table had read the dropped one. That fixed the case, but a table that was archived and created empty started at 4 instead of 1 (`TestArchivedTableRestartsItsKeys`). Tracking the rows through both copies was not tried.
- **Tests:** `TestCopyFromRenamedTableKeepsTheRetiredKey`, `TestLongCopyFromRenamedTableKeepsTheRetiredKey`, `TestRebuildWithBackupKeepsTheRetiredKey`. `TestKnownBugRebuildWithTwoCopiesLosesTheRetiredKey` is an expected failure.
- **Cost:** each such insert reads the table's definition and writes `sqlite_sequence`.
