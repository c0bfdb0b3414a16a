# transactions-13

- Finder: a model tester (transactions).
- [history-7](bug-history-7.md) has the symptom, cause, state and test.
