# clients14-1: one lock timeout fails a whole request that is not atomic

Status: open

- **Finder:** a model tester (clients). It is a cost of the fix of [query-27](query-27.md).
- **Symptom:** `/db/execute` without `transaction` sent an insert, an update of a row that stayed locked for 10 s, and another insert. It got status 400 without results, and stored nothing. 0.4.0 ignored the lock and stored both rows.
- **Cause:** The writer reverts such a request before it waits, and `submitWithRowLocks` returns the timeout as the error of the request.
- **Test:** The expected failure `TestLockTimeoutFailsOnlyItsStatementOfARequestThatIsNotAtomic` (internal/sql/sqltest).
- **Open:** No fix was attempted. The request could run again with the timeout as the result of that statement. But each further statement with a locked row would then need its own wait and another run of the whole request, or would get a timeout without having waited. The present error changes nothing, so the client can repeat the request.
