# clients10-4: the Go client stores the previous day for a midnight east of UTC

Status: open

- **Finder:** a model tester (clients). Release 0.4.0 has the bug.
- **Symptom:** midnight of 2026-03-01 in Berlin becomes 2026-02-28 in a typed `DATE` column, and `due = $1` misses the row that pgx has stored.
- **Cause:** the client sends a `time.Time` as text in UTC, and a date parameter drops the time of day.
- **Failed attempt:** the client marked such statements with a comment, and the node moved date parameters to the next day. That broke working programs, and was undone ([sql11-2](sql11-2.md)).
- **Rejected designs:** an offset in the text would change what untyped columns store. Refusing a time of day would break `time.Now()` for a `DATE` column, which is correct in UTC. Refusing only a local midnight would stop programs that find all their rows today.
- **Why no fix keeps documented programs working:** release 0.4.0 promises that a `time.Time` is stored in UTC. A program that inserts that midnight and selects `due = $1` with it follows the manual, finds its rows, and has stored 2026-02-28. A program that shares the table with pgx sends the same statement and value, and needs 2026-03-01. The stored day does not record its writer. Either answer is therefore wrong for one program, and a refusal stops the first. The plain assertions of the test are the first program, and its expected failure is the second.
- **Workaround:** send `t.Format(time.DateOnly)`, or a midnight in UTC.
- **Test:** `TestFiveNodeCluster/SQLDriver/LocalMidnight` in `test/orms`, an expected failure.
