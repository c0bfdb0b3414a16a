# feed-catalog: a change of only the catalog left a consumer with other values

Status: closed

- **Finder:** a model tester, with random migrations and restores. No release has the bug.
- **Symptom:** In a PostgreSQL database, a restore undid `DROP COLUMN`. The feed announced an added column and sent no rows, so the copy kept NULL. `ALTER TYPE ... RENAME VALUE` sent nothing.
- **Cause:** The feed compares records, and these changes leave them equal: a dropped column stays in the records, and an enum stores a position.
- **Fix:** A table gets `truncate` and all rows if a dropped column returns, a restore changes a column's type, or a label or attribute of one of its types changes.
- **Rejected:** Only documenting the renamed label, as PostgreSQL does. An HTTP consumer gets no event from which it could notice it.
- **Test:** `TestFeedMirrorFollowsChangesOfOnlyTheCatalog` (internal/sql/sqltest).
- **Cost:** Renaming a label resends each table that uses the type. A `regclass` or similar column still keeps the former name of a renamed object in the copy, like the text that a query had returned.
