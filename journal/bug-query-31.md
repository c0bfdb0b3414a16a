# query-31

- Finder: a model-written review of the known defects.
- Symptom: 0.4.0 refuses some statements that 0.3.0 answered.
- Cause: 0.3.0 answered each correctly for only some inputs.
- Fix: None; the difference stays. Each refusal has a hint and changes nothing. Accepting them needs new translations, the source of most wrong answers of 0.4.0; that was not attempted.
- Test: expected failure `TestKnownTranslationBugs/RefusedShift`.
