# inputs-11

Status: closed

- Finder: a model tester (inputs).
- Symptom: `RENAME COLUMN` could make a view sort by one of its aliases.
- Cause: The stored sort key had no qualifier.
- Fix: New translated definitions qualify it.
- Test: `TestTranslationKeepsValuesOrRefuses/RenamedSortColumn`.
- Costs and limits: Existing views are unchanged.
