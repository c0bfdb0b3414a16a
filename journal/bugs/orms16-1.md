# orms16-1: a rebuild whose copy generates keys conflicts with itself

Status: open

- **Finder:** a model tester (ORMs). It is a regression of the fixes of [rebuild-1](rebuild-1.md) and [orms15-1](orms15-1.md).
- **Symptom:** a transaction renames a table, creates it again, copies the rows without their keys, and reads the key of one more insert. Its commit gets 40001 on an idle cluster, through the leader in 6 of 6 attempts. Nothing is lost.
- **Cause (by reading):** the table inherits the retired key after the copy. When the commit repeats the statements, `acceptReservedRowid` takes the gap for another write's rename, and revokes the transaction's own key.
- **Fix:** not attempted. The earlier fixes stay, because a reused key is worse than this refusal.
- **Test:** `TestKnownBugRebuildThatGeneratesKeysConflictsWithItself`, an expected failure.
- **Also open, without a test:** since [orms15-2](orms15-2.md), each savepoint copies the flags of the transaction's tables. In one run with 2,000 tables and 9,000 savepoints, a node took 1,037 MiB instead of 133 MiB. Copying the flags only when they change would avoid that.
