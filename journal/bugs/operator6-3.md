# operator6-3

Status: closed

- Finder: a model tester (operator).
- Symptom: `.copy` refused an FTS5 table, and a row that refers to a later row of its table.
- Cause: The file was opened without the module, and each row is one statement.
- Fix: The shell loads FTS5 and R-Tree, and copies the rowids of an FTS5 table. It defers foreign keys for a table that refers to itself.
- Test: `TestCopyOfFullTextAndSelfReferencingTables`.
- Costs and limits: An FTS5 table without its own text is refused. A deferred violation names no row. With `--batched`, a reference to a later batch still fails.
