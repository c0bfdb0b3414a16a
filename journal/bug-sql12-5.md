# sql12-5: an upsert fails in the query that creates its expression index (open)

- **Finder:** a model tester (SQL). Release 0.4.0 has the bug.
- **Symptom:** One PostgreSQL query with `CREATE UNIQUE INDEX i ON t (coalesce(n, 0))` and an upsert on that key fails with "does not match any PRIMARY KEY or UNIQUE constraint", and changes nothing. The indexes that showed it have a literal in a key or in `WHERE`.
- **Cause:** Not found.
- **Fix:** Not attempted. Send the statements as separate queries, which may be in one transaction.
- **Test:** `TestKnownBugUpsertInQueryThatCreatesItsIndex`, an expected failure.
