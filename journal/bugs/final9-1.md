# final9-1: `k || flag::integer` in a trigger or view did not match its index

Status: closed

- **Finder:** a model tester (final check).
- **Symptom:** a new trigger's upsert on such an index failed every write with 42000, and a view scanned its table. 0.4.0 ran it.
- **Cause:** since [sql8-1](sql8-1.md), views and triggers stored a `CAST` where the value becomes text, and indexes did not.
- **Fix:** the `CAST` is undone. A comment, `(/* quorate_integer */ flag)`, tells a second translation the type. SQLite ignores it, so every expression is that of 0.4.0 again. Undoing alone would have made a trigger that is copied from `sqlite_schema` write `true` for 1.
- **Elsewhere:** views and triggers omitted the range check of `flag::int4`, and so missed that index too.
- **Tests:** `TestUpsertInATriggerFindsAnIndexOnAConcatenatedBoolean`, `TestDefinitionsUseAnEarlierIndexOnACastBoolean`.
- **Cost:** none.
