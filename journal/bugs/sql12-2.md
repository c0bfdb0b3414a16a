# sql12-2: an upsert did not match an index of 0.4.0 on a cast to TIME(n)

Status: closed

- **Finder:** a model tester (SQL).
- **Symptom:** After the upgrade, `ON CONFLICT ((starts::time(0)))` failed with "does not match any PRIMARY KEY or UNIQUE constraint".
- **Cause:** A regression of the fix for leads10-6, which changed the translated text of the cast.
- **Fix:** A conflict target has the text of 0.4.0 if a unique index of the table has it and none has the new text ([final13-1](final13-1.md)).
- **Test:** `TestUpsertMatchesIndexOnTimeCast`.
- **Cost:** If a table has such unique indexes from both releases, the older one matches only after it is created again.
