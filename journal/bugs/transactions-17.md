# transactions-17

Status: duplicate of clients-13

- Finder: a model tester (transactions).
- [clients-13](clients-13.md) has the symptom, cause, state and test.
