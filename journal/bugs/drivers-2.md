# drivers-2

Status: closed

- Finder: a model tester (drivers).
- Symptom: after a `.read` failed in the interactive shell, `COMMIT` sent the half of the script that had been queued.
- Cause: the error left the transaction open and committable.
- Fix: a transaction that the failed file began is discarded. Any other refuses `COMMIT` once an error has skipped input, also part of one entry.
- Test: `TestCommitAfterSkippedInputRunsNothing`.
- Cost: none.
- Also fixed, from the leads of the same code: `defer_foreign_keys` outlived `COMMIT` in a script (`TestDeferredForeignKeysEndAtCommit`), and `PRAGMA foreign_keys` ignored the script's setting.
