# query-9

- Finder: a model review of the known defects.
- Symptom: A dump of 0.3.0 loaded through psql rounds `FLOAT4` values.
- Cause: Its statements create new typed tables.
- Fix: None; the bug is open, and there was no time for an attempt.
- Test: `TestKnownTranslationBugs/OldDumpThroughPostgreSQL`.
