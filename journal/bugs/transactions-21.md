# transactions-21: transactions that all locked in key order deadlocked

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** A transaction that locked rows 4 and 5 one by one got 40001 beside one statement that locked both with `ORDER BY`.
- **Cause:** A statement takes its locks in the order of their hashes.
- **Fix:** At a deadlock, a statement that still waits gives up a lock that it has just taken, and takes it again later. No client has seen that row yet. The latest request yields, so the earliest one finishes.
- **Test:** `TestStatementThatLocksSeveralRowsCausesNoDeadlock` (internal/sql/sqltest), `TestRequestsThatLockInOneOrderOrAtOnceNeverDeadlock` (internal/sql/rowlock). `TestDeadlockRevokesALockIfItCanAndOtherwiseFailsTheRequest` built its cycle from such a lock, and now uses two requests.
- **Cost:** The statement that yields queues for that row again.
- **Rejected:** Locking in the order of `ORDER BY` would have added deadlocks between two single statements, which had none.
