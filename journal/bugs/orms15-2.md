# orms15-2: some rebuilds in one transaction made a typed table untyped

Status: partly open

- **Finder:** a model tester (ORMs), in the fix of [leads10-4](leads10-4.md).
- **Symptom:** a rebuild without a marker committed, and `net * 19 / 100` gave 9 instead of 9.5.
- **Cause:** `ROLLBACK TO` did not restore `rebuildState`, and copies count only from the transaction's first schema change on.
- **Fix:** each savepoint saves that state.
- **Still open:** a transaction that first copies the rows to an existing table, then drops the table, creates it without a marker and copies them back. Write the marker.
- **Failed attempt:** copies counted from the first statement on. A foreign key check is also a read of another table, so `DELETE FROM child; DROP TABLE t; CREATE TABLE t (...)` was refused (`TestForeignKeyCheckIsNoRebuild`).
- **Tests:** the `RolledBack` and `Released` cases of `TestRebuildChangesTypingOnlyWithAMarker`. `TestKnownBugCopyBeforeSchemaChangeLosesTyping` is an expected failure.
- **Cost:** one small allocation for each savepoint, and a copy of the flags after a schema change.
