# sql11-2: a Go client east of UTC missed the row that it had stored with the same `time.Time`

Status: closed

- **Finder:** a model tester (SQL). The attempted fix of [clients10-4](clients10-4.md) caused it; no release has the bug.
- **Symptom:** after an insert of midnight in Berlin, `due = date($1)` and five other conditions found no row.
- **Cause:** only a parameter whose inferred type was `date` got the local day. Every other use kept the day in UTC, as do the rows that 0.4.0 stored.
- **Fix:** that change is undone. It was worse than the old bug: by its design, `DELETE ... WHERE due = ?` would have selected the following day's rows after an upgrade.
- **Test:** the plain assertions of `TestFiveNodeCluster/SQLDriver/LocalMidnight` in `test/orms`.
- **Cost:** clients10-4 is open again.
