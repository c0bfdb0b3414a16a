# clients-1

Status: closed

- Finder: a model tester (clients).
- Symptom: A script in a Go transaction had no result, and was half applied after an error.
- Cause: It was sent as a `sequence`.
- Fix: A script in a Go transaction returns its last result and is undone after an error. A libSQL script that is interrupted after a commit gives `OUTCOME_UNKNOWN`. Check transactions that committed after a failed script.
- Test: `TestScriptInAGoTransactionHasAResultAndIsAtomic`
- Cost: A savepoint for each script.
