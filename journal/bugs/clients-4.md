# clients-4

Status: closed

- Finder: a model tester (clients).
- Symptom: a draining node answered 57P01 ("not executed") to a script that it had committed.
- Cause: any empty statement between transactions counted as a pool's validation query, also a trailing comment that JDBC sends after `COMMIT`.
- Fix: only an empty statement that no other command of its request precedes counts.
- Test: `TestDrainFailsOnlyAnEmptyStatementThatStartsItsRequest`.
- Cost: none.
