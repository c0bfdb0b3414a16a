# query-17: a batched statement missed a row or changed it twice

Status: closed

- **Finder:** a model-written review.
- **Symptom:** A row whose key changed while the statement ran was missed or changed twice, without an error.
- **Cause:** Progress was only a cursor in key order, and a row has no identity besides its key.
- **Fix:** A statement whose own trigger or foreign key action assigns the key is refused. Other writes are followed. While a batched statement runs, the writer and long writes record each change of a key in its table, without those that a savepoint undoes. A row that enters or leaves the range after the cursor is listed in the job record `moves/ID`, which commits together with the write. Batches skip the listed rows that were visited, and visit the others by key. The last key is read in the step that creates the record, so no move precedes the tracking.
- **Test:** `TestBatchedStatementChangesARowOnceWhoseKeyAnotherWriteChanges`, `TestBatchedStatementFollowsManyAdjacentMovedRows`, `TestCompareValuesAgreesWithSQLite` and `TestBatchedStatementRefusesTriggerThatChangesTheKey` (internal/sql/sqltest).
- **Cost:** A write that changes a key of such a table commits outside a group and rewrites the record. It is refused as overload if the records would exceed 120 KiB. The copy of a rebuild refuses no write if no update trigger is conditional: it assigns columns to themselves, so the moving write has fired the same triggers. A leader of 0.4.0 ignores the record and follows no row.
- **Notes:** [jobs7-2](jobs7-2.md) adds `REPLACE`, and [jobs7-3](jobs7-3.md) removes the limit of 120 KiB. Delaying or refusing every write that crosses the cursor would be simpler, but breaks the promise that writes to the table continue. That the job outlives its client, and fails after three leaders, is promised behavior.
