# An interrupted write to a WITHOUT ROWID table damages a concurrent index build

Status: fixed

- **Finder:** `TestGeneratedIndexIsExactAfterConcurrentWritesAndLeaderChanges` with other seeds, once in about 400.
- **Symptom:** the finished index lacks rows, or `CREATE INDEX` fails with `malformed encoding`.
- **Cause:** a connection finds the primary key of a table with a nested statement at its first change. After an interruption, such as the one that turns
  a write into a job, SQLite refuses that statement but still changes the current row. The change was then logged with a rowid as its key. A capture keeps the
  keys of a statement that is rolled back, so the build misread everything after it. Release 0.5.0 has the same lookup; it was not reproduced there.
- **Fix:** the observers do not get a change whose key could not be found. Its statement fails anyway.
- **Test:** `TestInterruptedChangeNeverLacksItsPrimaryKey`.
