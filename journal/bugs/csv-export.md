# csv-export: PostgreSQL read other values from a CSV export

Status: closed

- **Finder:** a model's migration drill.
- **Symptom:** `COPY` stored the characters `x'cafe'` in a `bytea` column, and read each `timestamptz` in its session's time zone. Neither gave an error.
- **Fix:** `csv` and `csv-raw` write `\xcafe`, which `.import` already read, and `+00:00` after a `TIMESTAMPTZ`. `DATETIME` stays unchanged, because many SQLite databases hold local times in it. `csv-spreadsheet` stays unchanged, because a spreadsheet reads no offset.
- **Wrong guess:** that a streaming reader has the types before the rows. They follow the rows if any expression is NULL in the first row, so the response now has `known_types` in that case.
- **Test:** `TestPostgreSQLReadsTheValuesOfACSVExport` (test/cluster).
