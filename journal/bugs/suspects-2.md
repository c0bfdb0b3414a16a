# suspects-2: a revoked user went on at a lagging or partitioned follower

Status: closed

- **Finder:** a model tester (suspects).
- **Symptom:** A deleted administrator wrote, and recreated the account, through a follower that had not applied the deletion. After the first fix, an open read-only transaction of that user still went on there.
- **Cause:** The follower authenticated against its own users, and the leader trusted it. The statements of a read-only transaction never reach the leader.
- **Fix:** Each forwarded request carries its login, which the leader checks; a local read checks it after its confirmation. A statement of an authenticated client's transaction that runs elsewhere than on the leader now confirms the login in the same way.
- **Test:** `TestLeaderRefusesALoginThatItsUsersNoLongerGrant`, `TestReadOnlyTransactionOfAUserRunsOnlyWhileItsLoginIsConfirmed` (internal/node).
- **Cost:** With users, each statement of a `READ ONLY` transaction on a follower takes one read confirmation, and the transaction ends with 40001 if its node cannot serve reads.
