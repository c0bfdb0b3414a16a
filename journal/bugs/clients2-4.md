# clients2-4

Status: closed

- Finder: a model tester (clients).
- Symptom: `IS DISTINCT FROM "misspelled"` was a string in a libSQL transaction.
- Cause: Every name after `FROM` counted as a table.
- Fix: It is the right side of a comparison.
- Test: `TestRequoteAllNamesChecksOperandOfDistinctFrom`.
