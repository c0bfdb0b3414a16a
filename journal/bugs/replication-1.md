# replication-1: `ROLLBACK TO` after recreating an FTS5 table committed a corrupt index

Status: closed

- **Finder:** a model tester (replication).
- **Symptom:** After a savepoint, `DROP` or `RENAME` and `CREATE` of an FTS5 table, an insert and `ROLLBACK TO`, the restored table matched words of the undone rows.
- **Cause:** SQLite does not report `ROLLBACK TO` to a virtual table that was created after the last savepoint. That instance kept its buffered terms, and later flushed them to the restored shadow tables, which have the same names.
- **Fix:** A transaction that has changed the schema flushes the virtual tables before each `ROLLBACK TO`, also before the one that undoes a failed statement. The rollback then discards the flushed terms.
- **Test:** `TestRollbackToSavepointDiscardsRecreatedFullTextTable` (internal/sql/sqltest).
- **Cost:** One more savepoint for each `ROLLBACK TO` after a schema change.
- **Notes:** The existing flush after the rollback wrote the terms to the wrong table sooner, and did not prevent it.
