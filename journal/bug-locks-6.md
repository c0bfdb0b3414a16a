# locks-6: a lock on a row of a virtual table delayed no write (open for R-Trees)

- **Finder:** a model tester (transactions), by reading.
- **Symptom:** An `UPDATE` or `DELETE` changed a row of an FTS5 or R-Tree table that `FOR UPDATE` had locked.
- **Cause:** SQLite reports only the changes of shadow tables, which were ignored.
- **Fix:** A change of a shadow table that has one row for each row of its virtual table counts as a change of that row.
- **Test:** `TestLockOnARowOfAVirtualTableDelaysOnlyItsWriters` (internal/sql/sqltest).
- **Cost:** None.
- **Undone for R-Trees (locks8-2):** A model tester (locks) found that transactions on disjoint rows then deadlocked, because an update that leaves a node underfull reinserts its other rows. That was worse than the bug, in which the holder gets 40001. `TestLockOnARowOfAnRTreeDelaysOnlyItsWriters` checks the disjoint rows, and ends in an expected failure. Counting only true deletions from `_rowid`, and no replacements, was not tried.
- **Notes:** By reading, an FTS5 table with neither its own content nor column sizes is not covered either. The holder then gets 40001.
