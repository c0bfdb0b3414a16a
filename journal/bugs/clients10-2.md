# clients10-2: Knex could not alter or drop a column of a table with a typing marker

Status: closed

- **Finder:** a model tester (clients). Release 0.4.0 has the bug.
- **Symptom:** `dropColumn` and `alter()` failed with "Parsing CREATE TABLE failed".
- **Cause:** Knex parses `sqlite_master.sql` with a tokenizer that has no comments.
- **Fix:** that of [clients10-1](clients10-1.md). It covers the marker of `FLOAT4` columns too.
- **Tests:** `TestORMsRebuildATableWithoutReadingItsMarkerComments`, and `knex.js` in `test/orms`.
- **Second fix:** the first left the time zone comment of a translated check or partial index. Those queries now return it as an operand that does not change the condition, `'comment quorate_time_zone' IS NULL OR`, which is stored as the comment again (`TestKnexReadsNoCommentInAnExpression`).
- **Cost:** none.
