# core-26: a revoked password or role stayed valid on a lagging voter

Status: closed

- **Finder:** a model-written review.
- **Symptom:** The same as [suspects-2](suspects-2.md).
- **Cause:** A follower authenticated against its own, older copy of the users.
- **Fix:** A forwarded request ends with its user, role and a digest of the verifier, and the leader checks them. This needs cluster version 4, so the bug remains until an upgrade from 0.4.0 is complete.
- **Test:** `TestLeaderRefusesALoginThatItsUsersNoLongerGrant`.
- **Cost:** A few dozen bytes in each forwarded request.
