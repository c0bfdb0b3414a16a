# leads10-6: functions in stored indexes changed their results

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** With an index of 0.4.0 on `CAST(v AS TIME(0))`, a row with `23:59:59.7` could not be deleted, and `integrity_check` failed.
- **Cause:** A fix made `pg_fit` refuse a time that it had rounded to `00:00:00`.
- **Fix:** `pg_fit` has its former result again. A new cast requests the error with a prefix in the type name.
- **Test:** `TestIndexOnTimeCastOfRelease040StaysValid`.
- **Cost:** Definitions of 0.4.0 keep giving `00:00:00`, and a query uses such an index only after it is created again.
- **Open:** The differences since 0.4.0 show three more changes. The date of a text at or rounding to 24:00, and the text of `abs(-0)`, leave outdated index entries: the rows can be deleted, and `REINDEX`, an upgrade step, repairs them. Another function name would have made every index on a date cast unusable. The third is fixed: [translation14-1](translation14-1.md).
