# query-20

- Finder: a model-written review of the known defects.
- Symptom: The smaller listed differences from PostgreSQL.
- Cause: SQLite's storage and syntax.
- Fix: None; the difference stays. Byte order, -0 as 0, case-insensitive names and booleans as integers are properties of stored rows, indexes and schemas. `x'1F'`, `'$.a'` and `like()` occur with SQLite's meaning in dumps and stored definitions. The row count under a table's own cascade, the precision of `now()`, the sign of `abs(-0)` and two reported types have no such reason; they were not attempted, for lack of time.
- Test: expected failure `TestKnownTranslationBugs/RowCountOfCascade`.
