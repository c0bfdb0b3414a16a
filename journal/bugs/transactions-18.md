# transactions-18: a cascading PostgreSQL `DELETE` retired no key

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** An untyped child table generated the key of a deleted row again.
- **Cause:** The marker that retires keys was added only if the target table itself needed it.
- **Fix:** Every PostgreSQL `DELETE` has the marker.
- **Test:** `TestDeleteRetiresKeysAlthoughItsTargetHasNone` (internal/sql/translate).
- **Cost:** None.
