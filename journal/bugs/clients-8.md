# clients-8

Status: closed

- Finder: a model tester (clients).
- Symptom: a transaction that kept fetching from a portal was rolled back as idle, and its client still received rows.
- Cause: the leader's idle timer starts once it has sent the last row.
- Fix: every 10 s, a connection with a suspended portal resets the timer with a call. On a follower it first reads 512 KiB ahead, which ends a call that the leader has finished. If the transaction has ended, its portals fail.
- Test: `TestSuspendedPortalKeepsItsTransactionAlive`, `TestSuspendedPortalFailsOnceItsTransactionHasEnded`.
- Cost: on a follower, a slowly fetched portal moves up to 48 MiB to memory.
