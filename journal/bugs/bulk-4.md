# bulk-4: the third attempt of a long write locks its tables

Status: open

- **Finder:** the model that built [the merge by rows](../decisions/row-merge.md).
- **Symptom:** after two conflicts, writes to other rows of its tables wait until the long write ends. A single `UPDATE` or `DELETE` without side effects has no such conflicts.
- **Cause:** the second attempt locks the rows of the first. A row that matches only later can conflict again, and only a lock of the table guarantees an end.
- **Test:** `TestKnownBugThirdAttemptOfALongWriteLocksItsTables` (internal/sql/sqltest) is an expected failure.
