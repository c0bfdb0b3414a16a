# clients2-5

Status: closed

- Finder: a model tester (clients).
- Symptom: `CURRENT_TIMESTAMP` from a query was stored with `+00` in an older text column, and a day count from `UNION ALL` was rounded.
- Cause: The fixes of sql-17 and sql-10 covered neither.
- Fix: Both facts pass through result columns and compound queries.
- Test: `TestDefinitionsAndValuesSurviveChanges/ClockTextFromQuery`, `DayCountInCompound`.
