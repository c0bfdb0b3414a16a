# transactions-4: `foreign_keys = OFF` made another client reuse a key

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** A cascade removed invoice 1, and the next invoice got key 1.
- **Cause:** The cached statement listed the tables that it wrote with foreign keys off.
- **Fix:** That of [transactions-15](transactions-15.md). `PRAGMA foreign_keys = ON` also clears the caches, and the suspension for a `DROP TABLE` ends before the next statement is compiled.
- **Test:** `TestCascadeRetiresKeysAfterForeignKeysWereOff` (internal/sql/sqltest).
- **Cost:** None.
