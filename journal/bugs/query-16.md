# query-16: the table rebuild was correct only if it was adapted completely

Status: closed

- **Finder:** a model-written review.
- **Symptom:** Without a handwritten lookup for each unique key, a row that `REPLACE` had deleted stayed in the copy. The only check was a row count.
- **Cause:** `REPLACE` fires no `DELETE` trigger.
- **Fix:** A helper table has a cascading foreign key to each copied row, which `REPLACE` does run, so the recipe names no unique key. The swap drops that table first, so the old table is no longer referenced when it is dropped. One view holds the conversion, an omitted column is an error, and the check compares every value.
- **Test:** `TestDocumentedRebuildFollowsReplaceOnAnyUniqueKey` (internal/sql/sqltest).
- **Cost:** The helper table stores one key for each row until the swap.
- **Notes:** `DROP TABLE` still drops the table's triggers, and the copying `UPDATE` still fires them. Both are the meaning of those statements in any SQL database, and the manual names them.
