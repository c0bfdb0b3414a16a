# inputs-15

Status: closed

- Finder: a model tester (inputs).
- Symptom: an `.import` above 8 MiB did not name the line that violates a constraint.
- Cause: the staging table had no line numbers.
- Fix: the line number is its key. After a failure the copy is repeated in 1,024 ranges, then within the failing range, in requests that cannot commit.
- Test: `TestStagedImportNamesViolatingLine`.
- Cost: a failed import copies two or three more times. A deferred foreign key has no line.
- Also fixed: the count of imported rows included ignored ones (`TestImportDoesNotCountIgnoredRows`).
