# inputs-7: drizzle-kit could not alter a child table

Status: closed

- **Finder:** a model tester (inputs).
- **Symptom:** `ALTER COLUMN` failed with `foreign key mismatch` while the migration had dropped the parent's unique index.
- **Cause:** It checked every foreign key of the table.
- **Fix:** It checks only the foreign keys of the altered column, and only if the type changes or the definition has `REFERENCES`.
- **Test:** `TestAlterColumnIgnoresTheForeignKeysOfOtherColumns` (internal/sql/sqltest).
- **Cost:** None.
- **Notes:** A foreign key of the altered column itself still needs its parent's index at that time.
