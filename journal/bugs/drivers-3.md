# drivers-3

Status: closed

- Finder: a model tester (drivers).
- Symptom: A `CURRENT_DATE` default ignored the session's time zone.
- Cause: A bare clock keyword was inspected only as the default of a date, time or timestamp column.
- Fix: For every column type, the `INSERT` gives 0A000 outside UTC.
- Test: `TestClockDefaultDependsOnClientTimeZone`.
- Costs and limits: The finder's script was not available, so the test covers seven kinds of column.
