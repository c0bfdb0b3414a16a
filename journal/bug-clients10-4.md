# clients10-4: the Go client stored the previous day for a midnight east of UTC

- **Finder:** a model tester (clients). Release 0.4.0 has the bug.
- **Symptom:** midnight of 2026-03-01 in Berlin became 2026-02-28 in a typed `DATE` column, and `due = $1` missed the row that pgx had stored.
- **Cause:** the client sends a `time.Time` as text in UTC, and a date parameter drops the time of day.
- **Fix:** if a parameter is a midnight east of UTC, the client puts a comment with its UTC time of day after the statement's first word. A date parameter with that time of day becomes the next day. Every other use of the value is unchanged, and an earlier node ignores the comment.
- **Failed attempt:** a comment before the statement never reached the translation, because `CutStatement` omits it.
- **Rejected designs:** an offset in the text would change what untyped columns store. Refusing a time of day would break `time.Now()` for a `DATE` column, which is correct in UTC.
- **Limits:** a time other than midnight has its day in UTC, unlike in pgx. So has the text of JavaScript's `toISOString()`, as in PostgreSQL. The comment identifies values by time of day, so it also applies to another date parameter of the same statement with that UTC time of day.
- **Test:** `TestFiveNodeCluster/SQLDriver/LocalMidnight` in `test/orms`.
- **Cost:** 38 bytes in such a statement.
