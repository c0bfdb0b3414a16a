# read-committed-3: a function in a write read an outdated version

Status: closed

- **Finder:** a model, while reading the rule for skipping a confirmation.
- **Symptom:** `INSERT INTO total VALUES (2, get_rate())` stored a rate that another client had replaced before the statement arrived. As part of an increment, the function ran again at the commit.
- **Cause:** A write by key needs no validation, because its locks cover all that it reads. The queries of a function are internal statements, whose shape the tracking ignored.
- **Fix:** An internal statement that opens a table counts as a read of other rows. `UPDATE ... RETURNING` now also confirms the leader, since it reveals a row.
- **Test:** `TestFunctionInAWriteSeesLaterCommits`.
