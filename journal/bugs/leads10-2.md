# leads10-2: `.import` stored the hour 24 as the next date

Status: closed

- **Finder:** a model tester (clients).
- **Symptom:** `2026-03-01 24:00` became March 2 in a `DATE` column. PostgreSQL and a cast give March 1.
- **Cause:** The field is read as a timestamp, and the result was a midnight.
- **Fix:** It is refused like any other time of day.
- **Second fix:** `23:59:60` and `23:00-01` still became the next date, where PostgreSQL 15 keeps the written one. The instant must now be the midnight of the written date. In a `TIMESTAMP`, PostgreSQL also reads `23:59:60` as the next midnight.
- **Test:** Cases of the field table in `internal/cli/shell/import_test.go`.
- **Cost:** None. `2026-03-01-05:00`, which PostgreSQL refuses, is still a date with an offset: its midnight is 05:00 UTC.
