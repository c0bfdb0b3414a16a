# core-19

Status: partly open

- Finder: a model-written review, and a lead of a model tester (clients). bug-query-26.md has the other parts.
- Symptom: during a drain, a connection that the application holds for 2 s between transactions gets 57P01. Nothing has run.
- Cause: the node cannot tell it from an idle connection in a pool, which never sees the request to leave.
- Why it stays: two promises conflict here. One says that a configured application sees no error, and the other that a draining node closes idle connections after 2 s. A held connection and a pooled one have sent the same bytes, so no rule keeps both. Sparing idle connections until the eviction breaks the second promise, makes nearly every stop last 10 s, and only moves the limit there.
- Test: `TestDrainSparesAConnectionThatTheApplicationHolds`, an expected failure.
