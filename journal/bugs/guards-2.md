# guards-2

Status: closed

- Finder: a model tester (guards).
- Symptom: A statement with 100,000 tables held the writer for minutes.
- Cause: Quadratic name comparisons counted no work.
- Fix: More than 200 tables in `FROM` or 32,766 `?` are refused before translation, and the loops count work.
- Test: `TestTranslationKeepsValuesOrRefuses/LongSourceList`.
- Costs and limits: Translation is bounded by work, but still cannot be canceled.
