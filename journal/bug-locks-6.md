# locks-6: a lock on a row of a virtual table delayed no write

- **Finder:** a model tester (transactions), by reading.
- **Symptom:** An `UPDATE` or `DELETE` changed a row of an FTS5 or R-Tree table that `FOR UPDATE` had locked.
- **Cause:** SQLite reports only the changes of shadow tables, which were ignored.
- **Fix:** A change of a shadow table that has one row for each row of its virtual table counts as a change of that row.
- **Test:** `TestLockOnARowOfAVirtualTableDelaysOnlyItsWriters` (internal/sql/sqltest).
- **Cost:** An update or delete in an R-Tree can wait for a locked row that it moves to another node.
- **Notes:** By reading, `INSERT OR REPLACE` in an R-Tree, and an FTS5 table with neither its own content nor column sizes, are still not covered. The holder then gets 40001.
