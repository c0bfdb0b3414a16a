# core-5

- Finder: an earlier review.
- [history-5](bug-history-5.md) has the symptom, cause, state and test.
