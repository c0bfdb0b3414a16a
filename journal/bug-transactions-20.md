# transactions-20: one simple query could give 40001

- **Finder:** a model tester (transactions).
- **Symptom:** A single `UPDATE` got 40001 while another client kept altering its table. So did a query that sets `statement_timeout` between its statements, beside another writer.
- **Cause:** After two refusals a request checks the definitions of its tables, and a failed check was not retried. A request has one timeout, so a query with two runs as an interactive transaction.
- **Fix:** A failed definition check is planned again, up to 32 times.
- **Test:** `TestAtomicRequestDoesNotConflictWithRepeatedSchemaChanges` (internal/protocol/pgwire).
- **Cost:** None.
- **Open:** A query that changes `statement_timeout` after its first statement can still give 40001, which is true and safe to retry. Put the `SET` first. A fix needs a timeout for each statement in the peer format, the readers, the writer and the jobs; there was no time to attempt it. One timeout for all statements would cancel a statement too early or too late. `TestQueryThatChangesItsTimeoutIsOneAtomicRequest` shows it.
