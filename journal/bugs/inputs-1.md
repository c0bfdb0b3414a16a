# inputs-1

Status: closed

- Finder: a model tester (inputs).
- Symptom: A rename before a table rebuild split its transaction, so a failure left the table dropped.
- Cause: The patterns of a rebuild compared no table names.
- Fix: A rebuild that follows an unrelated rename is one transaction.
- Test: `TestRebuildAfterUnrelatedRenameIsAtomic`.
