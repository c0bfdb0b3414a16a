# transactions-24: a leader change restarted the idle timeout of a lock holder

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** An idle holder of `FOR UPDATE` kept its row for up to two minutes.
- **Cause:** The new leader started a whole idle timeout, and the client's node applied its own only at the next call.
- **Fix:** The client's node has a timer for each transaction that holds row locks.
- **Test:** `TestOriginRollsBackAnIdleHolderOfRowLocks` (internal/node/router).
- **Cost:** One timer for each such transaction.
