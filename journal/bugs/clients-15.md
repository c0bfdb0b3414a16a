# clients-15

Status: duplicate of history-1

- Finder: a model tester (clients).
- [history-1](history-1.md) has the symptom, cause, state and test.
