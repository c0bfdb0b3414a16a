# read-committed-5: two kinds of statement can get 40001 at read committed

Status: open

- **Finder:** a model, while removing the other causes of 40001.
- **Symptom:** The commit gets 40001 if another transaction has changed what one of these statements has read: a `DO` block that changes both the schema and rows, or one write that both cascades through a foreign key and adds or resolves a violation of a deferred one. A write that reads no other rows is not affected.
- **Cause:** The commit runs them again instead of applying their rows. The log of rows cannot express a schema change in the middle of a statement. Applied rows count violations only with foreign keys on, which would repeat a cascade whose rows are in the log too.
- **Fixed part:** A write that changes deferred violations without a cascade, as Django's do, now commits its rows (`TestWritesWithDeferredViolationsCommitTheirRows`).
- **Possible fix:** Log the rows of each inner statement separately, and mark the rows of a cascade so that the application can skip them.
- **Test:** `TestKnownBugRepeatedStatementConflictsAtReadCommitted` (internal/sql/sqltest) is an expected failure.
