# transactions-15: `defer_foreign_keys` disabled `RESTRICT` for other clients

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** A `DELETE` that `ON DELETE RESTRICT` had refused succeeded after another client ran the same text under the PRAGMA.
- **Cause:** SQLite omits `RESTRICT` from a program that it compiles under the PRAGMA, and does not expire it at the commit. The writer kept that program in its statement cache.
- **Fix:** `Session.Begin` discards [every cache of the session](../decisions/session-caches.md) after a transaction that left state in the connection.
- **Test:** `TestDeferredForeignKeysDoNotOutliveTheirTransaction` (internal/sql/sqltest).
- **Cost:** The writer recompiles its statements after such a transaction.
