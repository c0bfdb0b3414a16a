# transactions-3

Status: duplicate of history-2

- Finder: a model tester (transactions).
- [history-2](history-2.md) has the symptom, cause, state and test.
