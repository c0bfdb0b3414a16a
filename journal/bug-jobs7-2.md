# jobs7-2: a batched statement misses a row that `INSERT OR REPLACE` rewrites (open)

- **Finder:** a model tester (jobs).
- **Symptom:** In a table with a text primary key and a rowid, replaced rows kept their old amount. 0.4.0 does the same.
- **Cause:** `REPLACE` deletes the row and inserts one with a new rowid, after the statement's last key. The fix of [query-17](bug-query-17.md) follows only updates.
- **Fix:** None was built. Pairing a deletion with the next insertion would list each replaced row as moved. A batch visits at most 64 such rows, so a plain `REPLACE` load could fill the list and be refused ([jobs7-3](bug-jobs7-3.md)). It needs a list without a limit first.
- **Test:** `TestBatchedStatementVisitsAReplacedRow` (internal/sql/sqltest), an expected failure.
