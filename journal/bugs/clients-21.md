# clients-21

Status: closed

- Finder: a model tester (clients).
- Symptom: A non-atomic request with a savepoint acknowledged rolled-back rows, or committed half a transaction.
- Cause: The analysis of a script dropped `OpensTransaction`, and the Go client ignored it.
- Fix: A request that leaves a `BEGIN` or savepoint open in any string is atomic, and `Run` returns its error also with `ContinueOnError`. Check the rows of such requests that had an error.
- Test: `TestRequestWithAnOpenSavepointIsAtomicAndReportsItsRollback`
- Cost: None known.
