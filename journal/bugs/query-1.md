# query-1: `REPLACE` let a typed table generate a deleted key

Status: closed

- **Finder:** a model developer, in an earlier release.
- **Symptom:** After `INSERT OR REPLACE` of key 4 removed the row with key 5, the next key was 5.
- **Cause:** Only a `DELETE` or an update of the key retired one, by comparing the highest key before and after it.
- **Fix:** For a table that the statement inserts into or updates, the pre-update hook records the highest removed key. That also covers a trigger that deletes its own statement's row.
- **Test:** `TestEveryRemovalRetiresItsKey` (internal/sql/sqltest).
- **Cost:** One query of the highest key after a statement that has replaced a row.
