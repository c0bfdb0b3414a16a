# query-23

- Finder: an earlier review.
- [core-20](bug-core-20.md) has the symptom, cause, state and test.
