# sql11-1: a typed table generated a deleted key again after a Knex or GORM migration

Status: closed

- **Finder:** a model tester (SQL). Release 0.4.0 has the bug with GORM, and refuses Knex's migration.
- **Symptom:** after the deletion of invoice 3 and a migration, the next invoice was 3 again.
- **Cause:** the migration copies the rows to a new table, drops the old one with its row of `sqlite_sequence`, and renames the copy.
- **Fix:** a table that is renamed to a name that its transaction has dropped inherits that value (`internal/sql/session/rebuilt_table.go`).
- **Limits:** an untyped `AUTOINCREMENT` table loses the value, as in SQLite. A table is new, and inherits nothing, if `CREATE TABLE` gives it the name after the drop, or if the drop was in another transaction ([rebuild-1](rebuild-1.md)).
- **Tests:** `TestRebuiltTableKeepsItsRetiredKey`, `TestLongRebuildKeepsTheRetiredKey`.
- **Cost:** `DROP TABLE` reads `sqlite_sequence` once more.
