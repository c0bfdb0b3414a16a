# query-26 and core-19: a leader change gave a locked row to a waiter

Status: closed

- **Finder:** a model-written review.
- **Symptom:** After a graceful stop or a leader transfer, the holder of a row lock got 40001. With 11 clients on two rows, 80 transfers gave 140 conflicts. The review's other cases are clients-16, transactions-11 and history-9.
- **Cause:** Locks are not replicated, so a waiter could reach the new leader before the holder had resumed. Also, a node closes its connection for a new term before the old leader learns of it. That leader then gave the row to a waiter, so two holders resumed.
- **Fix:** The job record `lock-origins-v1` lists the members whose transactions have held exclusive locks in the last 10 to 20 s. A new leader calls each of them, and grants no other lock and admits no update or delete of a free row until their holders have resumed. A leader keeps the locks of a disconnected holder for 250 ms. The same load then gave no error in 160 transfers.
- **Test:** `TestNewLeaderKeepsARowForItsHolder` (test/cluster) and `TestSuspendedTransactionKeepsItsLocksBriefly` (internal/sql/sqltest).
- **Cost:** None without explicit locks. With them, updates wait for the holders after a leader change. A listed member that is silent delays them by one election timeout, or by a tenth of it if it is the suspected former leader; its holders can then still conflict. The record is written without a wait, so a member's first lock is not covered until that commits.
- **Notes:** The pause alone made things worse: the second holder waited for the first, whose `COMMIT` waited for the pause, so many leader changes took the whole timeout. The driver that once made no progress stays undiagnosed.
- **Limit:** See [locks8-5](locks8-5.md) for holders that need longer than that election timeout.
