# identity-7: a removed node committed its open transactions

Status: closed

- **Finder:** a model tester (identity).
- **Symptom:** After `member remove`, clients of the removed node went on with their transactions and committed them.
- **Cause:** The leader checked membership only when a transaction began.
- **Fix:** The leader checks the origin's membership and login for each forwarded call of an open transaction.
- **Test:** `TestOpenTransactionEndsWithTheLoginOrMembershipOfItsOrigin`.
- **Cost:** None measured.
