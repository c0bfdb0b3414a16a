# query-23

Status: duplicate of core-20

- Finder: an earlier review.
- [core-20](core-20.md) has the symptom, cause, state and test.
