# clients2-6

- Finder: a model tester (clients).
- Symptom: Outside UTC, `date(?)` gave 0A000.
- Cause: Since the fix of sql-3, its parameter is a `timestamptz`, as in PostgreSQL.
- Fix: A parameter that is declared as text (`setString`) is cast to a date.
- Test: `TestDateOfParameterInClientTimeZone`.
- Costs and limits: Open, as an expected failure in that test: `setDate` declares no type and appends an offset, so the day depends on the zone, which a translation does not know. Inferring a date again would restore the wrong day of sql-3. `CAST(? AS date)` works.
