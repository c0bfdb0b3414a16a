# inputs-17 and query-28 (open)

- Finder: a model-written review, reproduced by a model tester (inputs).
- Symptom: a read that builds a form index aborts other clients' open transactions with 40001. Nothing is lost.
- Cause: the build changes the definition version, which every PostgreSQL transaction carries.
- Considered, not built for lack of time: keeping the definition version for a form index. A plan names the index with `INDEXED BY`, so it would fail in a transaction on an earlier version with the same number, and other nodes would keep their scanning plans.
- Test: `TestReadDoesNotAbortATransactionOnAnotherTable`, an expected failure.
