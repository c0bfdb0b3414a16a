# jobs-13

Status: closed

- Finder: a model tester (jobs).
- Symptom: A libSQL script committed half of a table rebuild.
- Cause: Any stream PRAGMA ended its transaction.
- Fix: A libSQL script with foreign keys off stays one transaction across `legacy_alter_table` and `defer_foreign_keys`. After a failed rebuild, look for the table under its temporary name.
- Test: `TestRebuildScriptStaysAtomicAcrossAPragma`
- Cost: None known.
