# transactions3-1

- Finder: a model tester (transactions).
- Symptom: `last_insert_rowid()` behind a test of `changes()` failed with 55000 although it was not evaluated. It is a regression of the fix of clients-13.
- Cause: the check of an unknown value is a precondition of the whole statement.
- Fix: a statement that tests `changes()` has no such check.
- Test: `TestUnknownRowidIsAllowedBehindATestOfChanges`.
- Cost: if such a statement evaluates the call anyway, it gets 0, as in 0.4.0.
