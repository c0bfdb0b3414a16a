# core-19 (partly open)

- Finder: a model-written review, and a lead of a model tester (clients). bug-query-26.md has the other parts.
- Symptom: during a drain, a connection that the application holds for 2 s between transactions gets 57P01. Nothing has run.
- Cause: the node cannot tell it from an idle connection in a pool, which never sees the request to leave.
- Not changed: sparing idle connections until the eviction makes nearly every stop last 10 s, and only moves the limit there.
- Test: `TestDrainSparesAConnectionThatTheApplicationHolds`, an expected failure.
