# transactions-6: the retry of a keyed request got an error that means no effect

Status: duplicate of history-4

- **Finder:** a model tester (transactions).
- **Fix:** [history-4](history-4.md) has the symptom, cause, fix and test.
