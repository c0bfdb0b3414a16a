# clients2-2

Status: closed

- Finder: a model tester (clients).
- Symptom: A condition inside an assigned `CASE` compared timestamps as text.
- Cause: The fix of sql-17 gave SQLite's text to every clock in the expression.
- Fix: Only the alternatives whose value is stored get it.
- Test: `TestDefinitionsAndValuesSurviveChanges/ClockInAssignedCondition`.
