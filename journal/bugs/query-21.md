# query-21: surprising defaults

Status: open

- **Finder:** a model-written review.
- **Symptom:** Polling with `WHERE id > ?` misses rows. An HTTP request without `transaction` continues after an error, a streamed read can fail after some rows, and the primary key of an untyped table accepts NULL.
- **Cause:** Keys are reserved before the commit, as in PostgreSQL. The others are the behavior of rqlite and SQLite.
- **Fix:** None is possible within the promises. A transaction commits with the key that its client saw and does not wait for or conflict with disjoint ones, so keys cannot be in commit order. The other three are promised as they are, and programs depend on them.
- **Test:** `TestPollingByKeySeesEveryRow` (internal/node, expected failure).
- **Open:** Number rows from a locked counter row.
