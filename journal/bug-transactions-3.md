# transactions-3

- Finder: a model tester (transactions).
- [history-2](bug-history-2.md) has the symptom, cause, state and test.
