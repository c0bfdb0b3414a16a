# clients-14

- Finder: a model tester (clients).
- [clients-21](bug-clients-21.md) has the symptom, cause, state and test.
