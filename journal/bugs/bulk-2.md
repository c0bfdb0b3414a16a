# bulk-2: a long write starts again after a leader change

Status: open

- **Finder:** the model that built [the merge by rows](../decisions/row-merge.md).
- **Symptom:** an atomic write that takes longer than a leader lasts cannot finish. That includes the last step of a load into a table that has rows and indexes. The client's node gives up at the second leader change, with an error that recommends a batched statement.
- **Cause:** the private pages share unchanged pages with a version that only the former leader has.
- **Rejected (not attempted):** [three designs](../decisions/row-merge.md#surviving-a-leader-change).
- **Test:** `TestKnownBugLongWriteStartsAgainAfterALeaderChange` (internal/sql/sqltest) is an expected failure.
