# transactions-6: the retry of a keyed request got an error that means no effect

- **Finder:** a model tester (transactions).
- **Fix:** [history-4](bug-history-4.md) has the symptom, cause, fix and test.
