# operations-9

Status: closed

- Finder: a model tester (operations).
- Symptom: `restore` refused a SQLite file with a hot rollback journal.
- Cause: A read-only connection cannot roll back.
- Fix: `restore` accepts a file with a hot rollback journal, by rolling back a temporary copy.
- Test: `TestReadRollsBackHotJournal`.
- Limit: `.copy` still opens its file read-only.
