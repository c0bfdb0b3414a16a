# clients6-3

Status: closed

- Finder: a model tester (clients).
- Symptom: `sqlite3 FILE .dump | quorate restore -` failed with "no such table: sqlite_sequence" for a backup of typed tables.
- Cause: Such a backup has that table without `AUTOINCREMENT`, and `sqlite3` does not dump its definition.
- Fix: The restore creates the table when a statement needs it.
- Test: `TestScriptCanUseTheSequenceTableWithoutAutoincrement`.
- Costs and limits: None known.
