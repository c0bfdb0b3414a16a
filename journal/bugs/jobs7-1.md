# jobs7-1

Status: closed

- Finder: a model tester (jobs), against the final fix of [clients-13](clients-13.md).
- Symptom: After an `INSERT` that stored no row, `WHERE changes() = 1 AND rowid = last_insert_rowid()` gave 55000. 0.4.0 selected no row.
- Cause: SQLite computed the key of the lookup first, because it tests a volatile term only for each row.
- Fix: `changes()` is declared constant during a statement, so SQLite tests such a term before any lookup.
- Test: `TestChangeCountIsTestedBeforeALookupOfAnUnknownRowid`.
- Costs and limits: The declaration writes a private flag of SQLite, whose position each connection checks. `RETURNING id = last_insert_rowid()` in an upsert that updates still fails while the value is unknown, because its result depends on it.
