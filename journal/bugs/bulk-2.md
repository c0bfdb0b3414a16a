# bulk-2: a long write starts again after a leader change

Status: open

- **Finder:** the model that built [the merge by rows](../decisions/row-merge.md).
- **Symptom:** an atomic write that takes longer than a leader lasts cannot finish. That includes the last step of a load that checks foreign keys, or whose rows SQLite inserts. A leader change during that step also makes a load with an omitted serial key draw other values than its records have, so SQLite then inserts the rows: a model reviewer measured 102 s instead of 6 s for 1.8 million rows in a transaction, with a transfer every 1.5 s for the first 31 s. The client's node gives up at the second leader change, with an error that recommends a batched statement.
- **Cause:** the private pages share unchanged pages with a version that only the former leader has.
- **Rejected (not attempted):** [three designs](../decisions/row-merge.md#surviving-a-leader-change).
- **Test:** `TestKnownBugLongWriteStartsAgainAfterALeaderChange` (internal/sql/sqltest) is an expected failure.
