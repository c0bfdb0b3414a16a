# transactions-6

- Finder: a model tester (transactions).
- [history-1](bug-history-1.md) has the symptom, cause, state and test.
