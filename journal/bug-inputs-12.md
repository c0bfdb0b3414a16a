# inputs-12

- Finder: a model tester (inputs).
- Symptom: A unique `JSONB` column accepts both `[1.0]` and `[1.00]`.
- Cause: The index compares the stored text.
- Fix: None; the bug is open, and there was no time for an attempt.
- Test: `TestKnownTranslationBugs/EqualJSONBKeys`.
