# ops16-1: the upgrade's query omitted outdated triggers

Status: closed

- **Finder:** a model tester (operations), on data of 0.4.0.
- **Symptom:** after the upgrade steps, a trigger whose source column had been retyped still stored a timestamp in a `DATE` column ([sql-1](sql-1.md)).
- **Cause:** the changelog's query listed only definitions with a conversion. This trigger needed none when it was created.
- **Fix:** the query lists every trigger without a record of its columns.
- **Test:** the tester's 14 cases were right once every trigger was created again. There is no new Go test.
- **Cost:** more triggers to create again.
