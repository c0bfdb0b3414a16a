# inputs-15 (open)

- Finder: a model tester (inputs).
- Symptom: an `.import` above 8 MiB does not name the line that violates a constraint.
- Cause: the staging table has no line numbers.
- No fix was attempted, for lack of time.
- Test: `TestStagedImportNamesViolatingLine`, an expected failure.
