# jobs-11: a retry without the batched flag ran beside its batched statement

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** Under the key of a running batched statement, an unbatched retry ran too, so each row was changed twice. Another statement could take the key.
- **Cause:** The key was stored only with the job's result, and only a batched request looked for a running job.
- **Fix:** The writer's key lookup also consults the replicated records of the batched statements. The same request waits for the job's result, and any other gets the key reuse error.
- **Test:** `TestKeyOfRunningBatchedStatementStopsUnbatchedRequests` (internal/sql/sqltest).
- **Cost:** One map lookup for each write with a key. The map is rebuilt after each batch.
- **Notes:** A retry of a running long write started a second job, and reported `canceled` although the first could commit. Its failure is now an unknown outcome (`TestCanceledRetryOfARunningJobHasAnUnknownOutcome`). A first attempt made the retry wait, which hung `TestLongWriteTakesEffectOnceUnderItsKey`: a retry must be able to overtake a stalled job.
