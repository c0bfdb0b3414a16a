# clients-13

- Finder: a model tester (clients).
- Symptom: `last_insert_rowid()` was 0 after an `INSERT` without a new rowid, and `changes()` was outdated after a failed write.
- Cause: Every `INSERT` was assumed to set the rowid, and only a success updated the count.
- Fix: PostgreSQL requests start with the counters of their connection, and a failed write of an HTTP request sets `changes()` to 0. Look for stored references of 0.
- Test: `TestCountersSurviveAnInsertThatStoresNoRow`
- Cost: None known.
- Second fix: While the value is unknown, in an HTTP request or after an interactive transaction, a statement that names the function first checks that an earlier `INSERT` has stored a rowid, and otherwise fails (55000). An explicit rowid of 0 also fails that check.
- Open: An unknown value is still 0 in a view, trigger or default, and after an `INSERT` without a row in the same SQL string of an HTTP request. That needs an unknown state in SQLite's own function, which was not attempted. `TestViewCannotReadAnUnknownLastInsertRowid` shows it.
