# history-8

Status: duplicate of history-7

- Finder: a model tester (history).
- [history-7](history-7.md) has the symptom, cause, state and test.
