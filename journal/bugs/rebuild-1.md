# rebuild-1: a deleted key is generated again after some rebuilds

Status: partly open

- **Finder:** a model tester, as a lead from [sql11-1](sql11-1.md).
- **Symptom:** after the deletion of key 3 and a rebuild that renamed the old table first, the next key was 3.
- **Cause:** the row of `sqlite_sequence` followed the old table, and was dropped with it.
- **Fix:** a rename records that value as a drop does. The table with the former name inherits it when the transaction drops the old table, or renames a copy to that name.
- **Still open:** a rebuild in several transactions. No stored state outlasts a dropped table, and a leftover row of `sqlite_sequence` would change the keys of an unrelated table with its name. Use one transaction, or [copy the row](../../docs/schema-changes.md#rebuilding-a-busy-table).
- **Tests:** `TestRebuildThatRenamesFirstKeepsTheRetiredKey`. `TestKnownBugRebuildInSeveralTransactionsLosesTheRetiredKey` is an expected failure.
- **Cost:** `RENAME TO` reads `sqlite_sequence`.
