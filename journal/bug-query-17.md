# query-17: a batched statement can miss a row or change it twice (partly open)

- **Finder:** a model-written review.
- **Symptom:** A row whose key changes while the statement runs is missed or changed twice, without an error.
- **Cause:** Progress is a cursor in key order, and a row has no identity besides its key.
- **Fix:** A statement whose own trigger or foreign key action assigns the key is refused. A key that another write changes is still not followed.
- **Test:** `TestBatchedStatementRefusesTriggerThatChangesTheKey` (internal/sql/sqltest). `TestBatchedStatementChangesARowOnceWhoseKeyAnotherWriteChanges` is an expected failure.
- **Cost:** Such a statement is refused even if its trigger would never fire.
- **Notes:** Three designs for the rest were considered, and none was built. Replicated lists of moved keys need a new record format, a bound, and an undo for each savepoint. Failing the job leaves it half done, and breaks the documented rebuild, for which moved keys are harmless. Delaying the other write for the whole job breaks the promise that writes continue. That the job outlives its client, and fails after three leaders, is promised behavior.
