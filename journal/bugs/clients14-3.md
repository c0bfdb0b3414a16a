# clients14-3: a keyed retry of a query with two timeouts gets 23Q01

Status: partly open

- **Finder:** a model tester (clients).
- **Symptom:** One query or batch sets an idempotency key, and changes `statement_timeout` between its statements. Its retry got 23Q01, both when the first attempt had committed and when it had failed with 23514. An application would take the refused charge for a booked one.
- **Cause:** Such a query runs as an interactive transaction, whose key covers its results. Since [transactions-20](transactions-20.md), a conflict makes it run again as a request, which stores its result or error under another hash. The retry started as an interactive transaction, and never matched that hash.
- **Fix:** If the key is used, the retry is sent as a request too, and receives the stored result or error.
- **Test:** `TestKeyedRetryWithMixedTimeoutsReturnsTheFirstError`.
- **Cost:** One more lookup of the key after a statement of such a query fails.
- **Open:** If the first attempt committed without a conflict, no result is stored. A retry with other results, such as a generated key, gets 23Q01 and changes nothing. A first error without a conflict is not stored either, so the retry runs. `TestKeyedRetryWithMixedTimeoutsRunsOnce` ends in an expected failure. Set the timeout before the first statement.
- **Considered, not built:** Running every keyed query as a request would ignore its shorter timeout, or limit a statement that has none. A trial run before the request would double the work and skip generated keys. A refusal would stop programs that work.
