# locks-1: a forwarded statement that had taken effect could be reported as failed

Status: closed

- **Finder:** a model tester (history), as a lead from reading.
- **Symptom:** If the outcome of a statement in a forwarded transaction completed a 32 KiB chunk after a cancellation, the call failed although the transaction had logged the statement. It was reproduced only in a unit test.
- **Cause:** Sending a full chunk checks the context, also for the last record.
- **Fix:** The outcome of a transaction's statement always travels in the response.
- **Test:** `TestCompletedStatementIsNotReportedAsCanceled` (internal/peer/forward).
- **Cost:** None.
