# read-committed-5: two kinds of statement can get 40001 at read committed

Status: open

- **Finder:** a model, while removing the other causes of 40001.
- **Symptom:** The commit gets 40001 if another transaction has changed what one of these statements has read: a `DO` block that changes both the schema and rows, or a write that adds or resolves a violation of a deferred foreign key. A write that reads no other rows is not affected.
- **Cause:** The commit runs them again instead of applying their rows. The log of rows cannot express a schema change in the middle of a statement, and applied rows do not count violations.
- **Possible fix:** Log the rows of each inner statement separately, and check the deferred keys of the logged rows at the commit.
- **Test:** `TestKnownBugRepeatedStatementConflictsAtReadCommitted` (internal/sql/sqltest) is an expected failure.
