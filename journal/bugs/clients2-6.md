# clients2-6

Status: closed

- Finder: a model tester (clients).
- Symptom: Outside UTC, `date(?)` gave 0A000.
- Cause: Since the fix of sql-3, its parameter is a `timestamptz`, as in PostgreSQL.
- Fix: A parameter that is declared as text (`setString`) is cast to a date. Any other whose only use is `date()` is bound as the local time in the session's zone. Inferring a date again would have restored the wrong day of sql-3.
- Test: `TestDateOfParameterInClientTimeZone`.
- Costs and limits: The binary contains Go's time zone database. A parameter with a second use, or a zone that is not in that database, still gives 0A000. The other refusals of this report are in [query-31](query-31.md).
