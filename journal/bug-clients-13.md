# clients-13

- Finder: a model tester (clients).
- Symptom: `last_insert_rowid()` was 0 after an `INSERT` without a new rowid, and `changes()` was outdated after a failed write.
- Cause: Every `INSERT` was assumed to set the rowid, and only a success updated the count.
- Fix: PostgreSQL requests start with the counters of their connection, and a failed write of an HTTP request sets `changes()` to 0. Look for stored references of 0.
- Test: `TestCountersSurviveAnInsertThatStoresNoRow`
- Cost: None known.
- Open: After an interactive transaction, an `INSERT` that stores no row and `last_insert_rowid()` in one request give 0 instead of 55000. Use `RETURNING`. No fix was tried; the engine must know the unknown state. `TestCountersSurviveAnInsertThatStoresNoRow` shows it.
