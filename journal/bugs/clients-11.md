# clients-11

Status: closed

- Finder: a model tester (clients).
- Symptom: A libSQL transaction committed after `SQLITE_BUSY` from a row lock.
- Cause: Only a conflict aborted it.
- Fix: Every `SQLITE_BUSY` rolls back a libSQL or Go transaction. Check retried pipelines for duplicates.
- Test: `TestRefusedRowLockEndsAStreamTransaction`
- Cost: None known.
