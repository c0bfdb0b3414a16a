# guards-7: the audit log omitted denials, and recorded an undone change as `ok`

Status: closed

- **Finder:** a model tester (guards).
- **Symptom:** A refused `ANALYZE`, `VACUUM` or `PRAGMA` left no record. A `DROP TABLE` that `ROLLBACK TO` undid had the outcome `ok`.
- **Cause:** Only `CREATE`, `ALTER` and `DROP` were inspected, and savepoints were ignored.
- **Fix:** Each refusal by the authorizer is recorded as `denied`. A stack of savepoints marks undone changes as `rolled_back`, in transactions and in atomic requests.
- **Test:** `TestEachDeniedStatementHasOneAuditRecord`, `TestChangeThatRollbackToUndoesIsRecordedAsRolledBack`.
- **Cost:** None.
- **Mistake:** The first fix looked only at the outcomes of statements, and so missed `VACUUM`, whose whole request is refused (`TestDeniedVacuumHasAnAuditRecord`).
