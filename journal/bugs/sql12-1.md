# sql12-1: a rebuilt typed table refused its dates

Status: closed

- **Finder:** a model tester (SQL).
- **Symptom:** After `drizzle-kit pull` and a `push` that rebuilt the table, each use of a date column failed with `invalid input syntax for type numeric`.
- **Cause:** A regression of the fix for leads10-4. drizzle-kit declares dates and timestamps as `numeric`, and the new table inherited the marker whatever its column types were.
- **Fix:** That fix was undone.
- **Test:** `TestRebuiltTableAcceptsWrites`.
- **Cost:** Such a rebuild is now refused ([leads10-4](leads10-4.md)).
