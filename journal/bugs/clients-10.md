# clients-10

Status: duplicate of history-7

- Finder: a model tester (clients).
- [history-7](history-7.md) has the symptom, cause, state and test.
