# read-committed-2: a momentary violation of a deferred foreign key makes the transaction serializable

Status: open

- **Finder:** a model reviewer.
- **Symptom:** A transaction inserted a child before its parent and then read a `count(*)`. Its `COMMIT` gave 40001 after an unrelated insert. Django declares every foreign key deferred.
- **Cause:** SQLite counts deferred violations in the connection, and logged rows are applied without checks.
- **Proposal:** Log the change of that count with each statement, and lock the missing parent's key. Leaving the later queries unvalidated would be simpler, but they would read an outdated version.
