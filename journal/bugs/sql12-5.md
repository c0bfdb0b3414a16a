# sql12-5: an upsert failed in the query that created its expression index

Status: closed

- **Finder:** a model tester (SQL). Release 0.4.0 has the bug.
- **Symptom:** One PostgreSQL query with `CREATE UNIQUE INDEX i ON t (coalesce(n, 0))` and an upsert on that key failed with "does not match any PRIMARY KEY or UNIQUE constraint", and changed nothing.
- **Cause:** The integer literals of a simple query become parameters unless the table has an expression index. The upsert was planned before the index existed, and a parameter matches no index.
- **Fix:** A statement keeps its literals if its conflict target has an expression or a condition.
- **Test:** `TestUpsertInQueryThatCreatesItsIndex`.
- **Cost:** None. Once the index existed, such a statement already kept them.
