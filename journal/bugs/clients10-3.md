# clients10-3: a varchar parameter for a timestamptz was read as UTC in another time zone

Status: closed

- **Finder:** a model tester (clients). Release 0.4.0 has the bug.
- **Symptom:** in a JVM in Europe/Berlin, `issued >= ?::timestamptz` with `setString(1, "2026-03-01")` missed a row, and an `INSERT` stored a time that was two hours late.
- **Cause:** the translator leaves the check of a placeholder's offset to the protocol, which checked only parameters of type `timestamptz`. `setString` declares `varchar`.
- **Fix:** the translator marks each text parameter that it converts to `timestamptz` (`Parameter.IsZonedText`). Outside UTC, its value needs an offset in either format, or the statement gives 0A000.
- **Not changed:** `date('now')`, which the report also names, is SQLite's function, whose time zone `docs/sql.md` gives as UTC.
- **Test:** `TestTextParameterForTimestamptzNeedsAnOffsetOutsideUTC`.
- **Cost:** such a statement now fails until the value has an offset or the session uses UTC.
