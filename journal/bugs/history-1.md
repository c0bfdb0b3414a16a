# history-1

Status: closed

- Finder: a model tester (history).
- Symptom: The keyed retry of a committed transaction got an error that means no effect.
- Cause: The key was looked up only at commit.
- Fix: A keyed transaction that fails looks up its key, and gives 23Q01 (libSQL: `OUTCOME_UNKNOWN`) after an earlier run. A libSQL `batch()` with savepoints is one atomic request. Check writes that were issued again after a failed retry.
- Test: `TestKeyedRetryThatFailsReportsItsEarlierRun`
- Cost: One log round trip for each final error of a keyed transaction.
