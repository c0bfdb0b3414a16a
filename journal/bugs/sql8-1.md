# sql8-1: `boolean::integer` in a trigger or view no longer matched its index

Status: closed

- **Finder:** a model tester (SQL). It is a regression of the fix of [sql7-3](sql7-3.md).
- **Symptom:** a trigger whose upsert named such an index failed every write, and a view scanned its table.
- **Cause:** views and triggers stored a `CAST` that indexes lack.
- **Fix:** the `CAST` is stored only where that value is converted to text. [final9-1](final9-1.md) then replaced it with a comment.
- **Test:** `TestUpsertInATriggerFindsAnIndexOnACastBoolean`.
- **Open:** if a function such as `max` comes between the two conversions, a second translation still sees a boolean, as in 0.4.0. That is [sequences-3](sequences-3.md).
