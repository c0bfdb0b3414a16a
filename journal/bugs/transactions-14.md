# transactions-14: an automatic lock caused lock errors

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** `NOWAIT` and a `lock_timeout` below 1 s gave 55P03 for a row that another transaction had only read.
- **Cause:** Both failed before they checked whether the lock was revocable.
- **Fix:** A request that would fail on a revocable lock takes it over. Earlier waiters keep their order.
- **Test:** `TestAutomaticLockCausesNoLockError` (internal/sql/sqltest).
- **Cost:** Such a request ends an automatic lock before 1 s, so its holder may conflict.
