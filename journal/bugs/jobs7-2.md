# jobs7-2: a batched statement missed a row that `INSERT OR REPLACE` rewrote

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** In a table with a text primary key and a rowid, replaced rows kept their old amount, and the statement reported success. Under 32 clients that replaced random rows, 0.4.0 missed 33,192 of a million.
- **Cause:** `REPLACE` deletes the row and inserts one with a new rowid, after the statement's last key. The fix of [query-17](query-17.md) followed only updates.
- **Fix:** An insertion that directly follows a deletion in the same statement, table and trigger depth counts as a move. New rowids are mostly consecutive, so the pending ones are stored in a sparse bitmap (format 2 of `moves/ID`; format 1 is still read). Each batch visits up to 2,048 of them besides its range. A move never adds a pending row, so the statement ends. No `REPLACE` is refused: if one does not fit, the statement visits all other rows and then fails.
- **Test:** `TestBatchedStatementVisitsAReplacedRow` and `TestBatchedStatementReportsReplacedRowsBeyondTheLimit` (internal/sql/sqltest).
- **Cost:** During the statement, such a `REPLACE` commits outside a group. In one run on a million rows, the load had about 6,100 writes a second and the statement took 9.2 s; 0.4.0 had about 11,000 and took 6.6 s. With 100 rows in each write on a loaded machine, 100,000 rows took 29 s; 0.4.0 took 6.6 s and missed 56% of them. The bitmap holds 262,144 consecutive rowids, or 4,096 scattered ones.
- **Notes:** SQLite reports a trigger's `DELETE` and `INSERT` like a `REPLACE`, so that inserted row is visited if the deleted one was pending. A client's own `DELETE` and `INSERT`, an insertion whose `BEFORE` trigger deletes the old row, and a `REPLACE` with another primary key in a table `WITHOUT ROWID`, make a new row, which may be missed. The first guess was that the fix needs a list without a limit. Ranges were rejected because visited and pending rows alternate at random among the new rowids.
- **Later:** The fix of [jobs7-3](jobs7-3.md) replaced the bitmap and its limit by a table. The test of that limit became `TestBatchedStatementVisitsReplacedRowsWithScatteredRowids`.
