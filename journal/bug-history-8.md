# history-8

- Finder: a model tester (history).
- [history-7](bug-history-7.md) has the symptom, cause, state and test.
