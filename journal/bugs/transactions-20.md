# transactions-20: one simple query could give 40001

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** A single `UPDATE` got 40001 while another client kept altering its table. So did a query that sets `statement_timeout` between its statements, beside another writer.
- **Cause:** After two refusals a request checks the definitions of its tables, and a failed check was not retried. A request has one timeout, so a query with two runs as an interactive transaction.
- **Fix:** A failed definition check is planned again, up to 32 times. The results of a query with several timeouts are held back, and after a conflict it runs again as one atomic request.
- **Test:** `TestAtomicRequestDoesNotConflictWithRepeatedSchemaChanges`, `TestQueryThatChangesItsTimeoutDoesNotConflict` (internal/protocol/pgwire).
- **Cost:** After a conflict the statements run once more, under the longest of their timeouts, or under none if none is set at the commit. The held results use memory, up to the 96 MiB that an atomic write may return.
- **Rejected:** A timeout for each statement in the peer format. An atomic request waits for the leader, the writer and its locks as a whole, so one statement without a timeout would have removed the limit from the waits of all others.
