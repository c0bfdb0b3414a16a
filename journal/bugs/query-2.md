# query-2

Status: open

- Finder: a model-written review of the known defects.
- Symptom: `REAL` has double precision, so `r = 0.1` selects other rows than in PostgreSQL.
- Cause: It is SQLite's name for a double.
- Fix: None; the difference stays. Every release has stored doubles in such columns. Single precision would round those values at their next update or load, which an earlier attempt showed, and a refusal would reject existing schemas.
- Test: expected failure `TestKnownTranslationBugs/RealHasDoublePrecision`.
- New tables: The manual of 0.4.0 lists `REAL` as `double precision`. A rebuild or a loaded dump puts existing doubles into a new table, which cannot be told from any other. `FLOAT4` is the choice for single precision.
