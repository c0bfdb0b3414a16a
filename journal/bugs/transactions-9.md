# transactions-9: inserts into an `AUTOINCREMENT` table conflicted

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** A transaction on an older version got 40001 although all transactions only inserted.
- **Cause:** `AUTOINCREMENT` counts the key that SQLite proposed, also when a reserved one replaces it. The allocator did not, and took the difference for a renamed table. A rolled-back write that had deleted the highest rows also lowered the allocator's maximum.
- **Fix:** The allocator counts the proposed key, and keeps the earlier maximum for the versions that precede it.
- **Test:** `TestInsertsIntoAnAutoincrementTableDoNotConflict`, `TestRolledBackWriteDoesNotMakeAnInsertConflict` (internal/sql/sqltest).
- **Cost:** Concurrent transactions can leave one more unused key.
