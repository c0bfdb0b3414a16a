# transactions3-1

Status: closed

- Finder: a model tester (transactions).
- Symptom: `last_insert_rowid()` behind a test of `changes()` failed with 55000 although it was not evaluated. It is a regression of the fix of clients-13.
- Cause: the check of an unknown value is a precondition of the whole statement.
- Fix: a statement that tests `changes()` has no such check.
- Test: `TestUnknownRowidIsAllowedBehindATestOfChanges`.
- Later: that exemption caused [final4-1](final4-1.md). The function itself now fails, so only when it is evaluated.
