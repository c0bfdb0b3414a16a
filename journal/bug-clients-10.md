# clients-10

- Finder: a model tester (clients).
- [history-7](bug-history-7.md) has the symptom, cause, state and test.
