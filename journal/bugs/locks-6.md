# locks-6: a lock on a row of a virtual table delayed no write

Status: closed

- **Finder:** a model tester (transactions), by reading.
- **Symptom:** An `UPDATE` or `DELETE` changed a row of an FTS5 or R-Tree table that `FOR UPDATE` had locked.
- **Cause:** SQLite reports only the changes of shadow tables, which were ignored.
- **Fix:** A change of a shadow table that has one row for each row of its virtual table counts as a change of that row.
- **Test:** `TestLockOnARowOfAVirtualTableDelaysOnlyItsWriters` (internal/sql/sqltest).
- **Cost:** None.
- **R-Trees (locks8-2):** The first fix made transactions on disjoint rows deadlock, as a model tester (locks) found, because an update that leaves a node underfull reinserts its other rows. The module runs `REPLACE` on `_rowid` for those, and `DELETE` for the changed row. A deletion is now ignored if the same rowid is inserted before `total_changes()` advances, that is, by the same statement. `TestLockOnARowOfAnRTreeDelaysOnlyItsWriters` checks both kinds. Refusing `FOR UPDATE` was rejected, because 0.4.0 accepts it.
- **Notes:** By reading, an FTS5 table with neither its own content nor column sizes is not covered either. The holder then gets 40001.
