# transactions-10: some locking clauses locked nothing

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** `FOR UPDATE` in a subquery, CTE or `INSERT ... SELECT` locked no row, and with an aggregate only one.
- **Cause:** The translation kept only the outermost clause. The session did not detect aggregates, merged two clauses, and ignored a key query that failed to compile.
- **Fix:** These forms are refused. SQLite itself decides what is an aggregate query: it accepts `HAVING` only in one. A subquery on the target of its `UPDATE` or `DELETE` stays accepted, because job queues depend on it; it adds no lock to those of the write.
- **Test:** `TestLockingClauseThatCannotLockEveryRowIsRefused` (internal/sql/sqltest) and `TestNestedLockingClauseIsRefused` (internal/sql/translate).
- **Cost:** Outside an interactive transaction, where it is harmless, a nested clause is accepted only over the PostgreSQL protocol and without `NOWAIT` or `SKIP LOCKED`.
