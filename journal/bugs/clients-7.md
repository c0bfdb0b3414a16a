# clients-7

Status: closed

- Finder: a model tester (clients).
- Symptom: A draining node opened a libSQL transaction after closing its port.
- Cause: Streams were refused only later.
- Fix: A draining node refuses a libSQL `BEGIN` once it has closed its port.
- Test: `TestBeginIsRefusedOnceTheListenerMayClose` (internal/protocol/hrana), which failed with the fix reverted.
- Cost: None known.
- Failed attempt: the refusal first returned a baton, which the client tried to continue.
