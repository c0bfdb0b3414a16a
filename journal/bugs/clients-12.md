# clients-12: `ALTER COLUMN` changed values

Status: closed

- **Finder:** a model tester (clients).
- **Symptom:** A change to `REAL` rounded integers above 2^53 and left stored generated columns outdated. A change from `REAL` to `BLOB` turned 3.0 into 3, and a change of a referenced column orphaned rows.
- **Cause:** SQLite stores whole reals as integers, so `integrity_check` accepts both. Only the table's own foreign keys were checked.
- **Fix:** `checkConversion` refuses such values, the rows are rewritten under the new type, and `checkReferences` covers the referencing tables.
- **Test:** `TestAlterColumnRefusesToChangeValues` and `TestAlterColumnRecomputesStoredColumns` (internal/sql/sqltest).
- **Cost:** A change to or from `REAL` rewrites the table twice.
