# clients-6

Status: duplicate of jobs-13

- Finder: a model tester (clients).
- [jobs-13](jobs-13.md) has the symptom, cause, state and test.
