# core-5

Status: duplicate of history-5

- Finder: an earlier review.
- [history-5](history-5.md) has the symptom, cause, state and test.
