# history-4

- Finder: a model tester (history).
- [history-1](bug-history-1.md) has the symptom, cause, state and test.
