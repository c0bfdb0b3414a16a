# clients-16

Status: closed

- Finder: a model tester (clients).
- Symptom: the documented node-postgres pool got 57P01 on a connection that it was opening at SIGTERM.
- Cause: `quorate.draining` was reported once, in the startup response, before the pool added its listener.
- Fix: it precedes every `ReadyForQuery` of a draining node.
- Test: `TestDrainingIsReportedAfterEveryRequest`.
- Cost: none.
