# leads10-2: `.import` stored the hour 24 as the next date

- **Finder:** a model tester (clients).
- **Symptom:** `2026-03-01 24:00` became March 2 in a `DATE` column. PostgreSQL and a cast give March 1.
- **Cause:** The field is read as a timestamp, and the result was a midnight.
- **Fix:** It is refused like any other time of day.
- **Test:** A case of the field table in `internal/cli/shell/import_test.go`.
- **Cost:** None. `2026-03-01-05:00`, which PostgreSQL refuses, is still a date with an offset: its midnight is 05:00 UTC.
