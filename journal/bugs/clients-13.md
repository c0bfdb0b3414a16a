# clients-13

Status: closed

- Finder: a model tester (clients).
- Symptom: `last_insert_rowid()` was 0 after an `INSERT` without a new rowid, and `changes()` was outdated after a failed write.
- Cause: Every `INSERT` was assumed to set the rowid, and only a success updated the count.
- Fix: PostgreSQL requests start with the counters of their connection, and a failed write of an HTTP request sets `changes()` to 0. Look for stored references of 0.
- Test: `TestCountersSurviveAnInsertThatStoresNoRow`
- Cost: None known.
- Failed attempts: A precondition for each statement that names the function missed views, triggers, defaults and statements in one string, and caused [transactions3-1](transactions3-1.md) and [final4-1](final4-1.md).
- Final fix: The engine starts each request with both counters unknown, as a reserved value in SQLite's own fields, and replaces the two functions by ones that fail on it (55000). A PostgreSQL connection sends that value after an interactive transaction, once every member runs 0.5.0.
- Elsewhere: `changes()` in a view was 0 too. A reader kept the counters of its last client until the next write.
- Tests: `TestUnknownCounterFailsWhereItIsEvaluated`, `TestViewCannotReadAnUnknownLastInsertRowid`.
- Cost of the final fix: An HTTP write fails if its trigger or default evaluates an unknown counter; it got 0 before. The reserved value, -8808075387592189681, counts as unknown if a client inserts it as a rowid.
