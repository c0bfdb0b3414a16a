# clients-15

- Finder: a model tester (clients).
- [history-1](bug-history-1.md) has the symptom, cause, state and test.
