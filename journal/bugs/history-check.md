# history-check: the fault harness missed false outcomes and half-applied statements

Status: closed

- **Finder:** a model-written review, after testers had found history-1, history-3, history-5 and clients-1.
- **Symptom:** The harness passed on 0.4.0, which has these bugs.
- **Cause:** It retried only atomic requests under a key, restored no backup, and rolled back after every failed statement.
- **Fix:** The invoice workload records each answer as a claim about one row, and checks it against the stored rows. Every run ends with a restore, after which no node may deny a commit.
- **Test:** `TestCheckClaimsRejectsEachFalseOutcome`, and every test that calls `faults.Run`. On 0.4.0, `quorate-faults --faults transfer --rounds 5` reports false `keyed-retry` and `failed-statement` claims.
- **Cost:** One more client and one restore in each run.
- **Not covered:** history-2 needs the eviction of a key while its `COMMIT` is delayed, which no run causes.
