# transactions-17

- Finder: a model tester (transactions).
- [clients-13](bug-clients-13.md) has the symptom, cause, state and test.
