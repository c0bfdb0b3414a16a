# transactions3-3: a false deadlock at the upgrade of an automatic lock

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** The deadlock of [transactions-21](transactions-21.md) remained if the statement's transaction had an automatic lock on one of its rows.
- **Cause:** The upgraded lock counted as that of an earlier request.
- **Fix:** It counts as a lock of the running request.
- **Test:** `TestStatementThatUpgradesAnAutomaticLockCausesNoDeadlock` (internal/sql/sqltest).
- **Cost:** None.
