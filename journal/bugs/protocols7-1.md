# protocols7-1: a slow audit volume locked out PostgreSQL clients

Status: closed

- **Finder:** a model tester (protocols).
- **Symptom:** With syncs of 3 s, none of 18 logins succeeded. No release has the bug.
- **Cause:** The fix of core-28 made a login wait for 2 s, which is the documented connection timeout.
- **Fix:** After 750 ms, a login's sync counts as failed: the node logs the record, raises the alert and admits the client.
- **Test:** `TestSlowSyncsKeepLoginsWithinTheConnectionTimeout` (internal/security/audit).
- **Cost:** [core-28](core-28.md) is partly open again.
