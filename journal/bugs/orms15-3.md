# orms15-3: two valid migrations were refused as rebuilds without a marker

Status: closed

- **Finder:** a model tester (ORMs). The fix of [leads10-4](leads10-4.md) caused it; no release has it.
- **Symptom:** the PostgreSQL protocol refused a rebuild with the comment `/* quorate_untyped */`. HTTP and libSQL refused `ALTER TABLE t RENAME TO o; DROP TABLE o; CREATE TABLE t (...)`, which copies nothing.
- **Cause:** the comment was recorded only for statements in SQLite's dialect, and every rename counted as a rebuild.
- **Fix:** the comment is recorded for every protocol. The drop of a renamed table whose former name is still free counts as a plain drop.
- **Tests:** `TestRebuildAcceptsUntypedComment`, and `NewTableAfterRename` in `TestRebuildChangesTypingOnlyWithAMarker`.
- **Cost:** one more read of the schema at such a drop.
