# history-4: a keyed retry got a planning error after a schema change

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** The retry of a committed PostgreSQL request got 42601, 42703 or 42P01, which mean no effect. After the fix of [history-1](history-1.md) it got 23Q01 instead of its first result.
- **Cause:** The statements were planned before the key was looked up.
- **Fix:** After a planning error, the connection sends a request that has the same identity but cannot run. If the leader has a result for it, the client gets that result.
- **Test:** `TestKeyedRetryThatCannotBePlannedReturnsItsFirstResult`, `TestKeyedRetryOfAPreparedStatementThatCannotBePlannedReturnsItsFirstResult` (internal/protocol/pgwire).
- **Cost:** One more log round trip for a planning error under a key.
- **Limit:** The retry still gets 23Q01, which is true, where the types of its parameters or results are lost: if it prepares the invalid statement anew, or returns an expression.
