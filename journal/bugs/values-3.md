# values-3

Status: closed

- Finder: a model tester (guards).
- Symptom: `x IS DISTINCT FROM "text"` kept the string in the slow log and the statistics.
- Cause: A quoted token after any `FROM` counted as a table name.
- Fix: After `DISTINCT FROM` it counts as a value.
- Test: `TestNormalizationHidesAStringAfterDistinctFrom`.
- Costs and limits: None known.
