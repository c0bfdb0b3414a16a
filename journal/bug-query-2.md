# query-2

- Finder: a model-written review of the known defects.
- Symptom: `REAL` has double precision, so `r = 0.1` selects other rows than in PostgreSQL.
- Cause: It is SQLite's name for a double.
- Fix: None; the difference stays. Every release has stored doubles in such columns. Single precision would round those values at their next update or load, which an earlier attempt showed, and a refusal would reject existing schemas.
- Test: expected failure `TestKnownTranslationBugs/RealHasDoublePrecision`.
