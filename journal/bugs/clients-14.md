# clients-14

Status: duplicate of clients-21

- Finder: a model tester (clients).
- [clients-21](clients-21.md) has the symptom, cause, state and test.
