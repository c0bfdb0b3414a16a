# transactions-19: the replay of a resumed transaction blocked every new transaction

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** After a leader change, `BEGIN` waited 10 s for the replay of another client's slow transaction and ignored its timeout.
- **Cause:** The permit to open a connection was held during the replay, and the wait for it had no context.
- **Fix:** The permit is released before the replay. The waits for it and for the earlier instance of a transaction end with the context.
- **Test:** `TestReplayOfAResumedTransactionDoesNotDelayOthers` (internal/sql/sqltest).
- **Cost:** None.
