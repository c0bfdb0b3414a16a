# final9-1: `k || flag::integer` in a trigger or view does not match its index (open)

- **Finder:** a model tester (final check).
- **Symptom:** a new trigger's upsert on such an index fails every write with 42000, and a view scans its table. 0.4.0 runs it.
- **Cause:** since [sql8-1](bug-sql8-1.md), views and triggers still store a `CAST` where the value becomes text, and indexes do not.
- **Likely fix:** omit it in a conflict target, or stop translating dumped definitions again ([sequences-3](bug-sequences-3.md)). Not attempted.
- **Test:** `TestUpsertInATriggerFindsAnIndexOnAConcatenatedBoolean`, an expected failure.
