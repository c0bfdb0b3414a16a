# read-committed-2: a momentary violation of a deferred foreign key makes the transaction serializable

Status: closed

- **Finder:** a model reviewer.
- **Symptom:** A transaction inserted a child before its parent and then read a `count(*)`. Its `COMMIT` gave 40001 after an unrelated insert. Django declares every foreign key deferred.
- **Cause:** SQLite counts deferred violations in the connection, and logged rows are applied without checks.
- **Fix:** Only the statements that change that count are repeated at the commit. A logged count would be wrong once another transaction deletes a child of the missing parent.
- **Test:** `TestDeferredForeignKeyKeepsReadCommitted`.
