# moved-keys-sequence: a long write that failed on a full disk still changed `sqlite_sequence`

Status: closed

- **Finder:** a lead of a model tester (jobs), reproduced by a model developer. No release had it.
- **Symptom:** During a batched statement, a long write changed a key and renamed a table with `AUTOINCREMENT`. It was refused for lack of space, but the counter had the new name.
- **Cause:** The changes of `sqlite_sequence` committed before the moved keys were stored, which can fail.
- **Fix:** Both share one savepoint of the page store.
- **Test:** `TestLongWriteWithoutDiskSpaceForItsMovedKeysChangesNoSequence` (internal/sql/sqltest).
- **Cost:** None.
