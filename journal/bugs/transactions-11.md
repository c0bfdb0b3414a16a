# transactions-11

Status: closed

- Finder: a model tester (transactions).
- Symptom: with a suspended portal, row locks were lost at a leader change and survived `query cancel`.
- Cause: the portal's statement stayed inside the transaction's call, which both the relocking and the rollback wait for. A lost forwarding connection did not count as lost locks.
- Fix: a locking query runs to its end at once, like a write. Any other statement is run to its end as soon as the locks are lost or the transaction is canceled. The lock context of a follower is that of its connection.
- Test: `TestSuspendedPortalSurvivesALeaderChangeAndEndsAtACancellation`.
- Cost: a `FOR UPDATE` query with a row limit fails with 54000 above 96 MiB of unfetched rows. So does another portal of a transaction that holds locks during a leader change.
- Rejected: reading ahead for every portal, which can scan a whole table for a `fetchrow` and makes the commit validate unseen rows.
