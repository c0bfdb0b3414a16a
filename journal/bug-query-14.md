# query-14

- Finder: a model-written review of the known defects.
- Symptom: A definition of 0.3.0 evaluates `now()::timestamp` next to a literal in UTC.
- Cause: It stored the same text as for `now()` next to a literal with an offset.
- Fix: None; the difference stays. The two cannot be told apart, and a refusal would stop correct views and checks for every JDBC client outside UTC. Creating the definition again records the dependency.
- Test: expected failure `TestKnownBugOldViewConvertsClockInUTC`.
