# clients-6

- Finder: a model tester (clients).
- [jobs-13](bug-jobs-13.md) has the symptom, cause, state and test.
