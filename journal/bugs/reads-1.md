# reads-1: an FTS5 setting survived `ROLLBACK TO`

Status: closed

- **Finder:** a model tester (reads).
- **Symptom:** A `DELETE` by rank used an undone `rank` setting.
- **Cause:** FTS5 keeps its settings in memory until the table is reconnected.
- **Fix:** The reload of [transactions-22](transactions-22.md), which reconnects virtual tables, also follows a changed setting.
- **Test:** `TestRollbackToRestoresTheSettingsOfAVirtualTable` (internal/sql/sqltest).
- **Cost:** None.
