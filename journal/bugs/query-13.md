# query-13

Status: open

- Finder: a model-written review of the known defects.
- Symptom: node-postgres returns an `INTEGER` as a string, and the column accepts 64 bits.
- Cause: It is reported as `bigint`.
- Fix: None; the difference stays. Existing columns and generated keys hold 64-bit values, which a 32-bit type would make unreadable. `INT4` has PostgreSQL's range.
- Test: expected failure `TestKnownTranslationBugs/WideInteger`.
- New tables: The manual of 0.4.0 lists `INTEGER` with 64 bits. With 32, a rebuild or a loaded dump would refuse existing values, and a new table could not refer to a large existing key.
- Casts: In seed 230528, only PostgreSQL refuses a `CAST(x AS INTEGER)` beyond 32 bits. A refusal was not built: it would stop `CAST(round(amount * 100) AS INTEGER)` for amounts above 21 million, which an `INTEGER` column holds.
