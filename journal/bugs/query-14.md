# query-14

Status: open

- Finder: a model-written review of the known defects.
- Symptom: A definition of 0.3.0 evaluates `now()::timestamp` next to a literal in UTC.
- Cause: It stored the same text as for `now()` next to a literal with an offset.
- Fix: None; the difference stays. The two cannot be told apart, and a refusal would stop correct views and checks for every JDBC client outside UTC. Creating the definition again records the dependency.
- Checked: The 0.3.0 binary stores identical views for `now()::timestamp > '2026-03-01'` and `now() > '2026-03-01 00:00+00'`, and likewise for a subtraction. 0.4.0 stores that text for the second. A refusal only while the clock is near the literal would still stop the correct form for hours, and would miss the subtraction.
- Test: expected failure `TestKnownBugOldViewConvertsClockInUTC`.
