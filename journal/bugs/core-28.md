# core-28: a power loss during a disk stall could hide audit records

Status: partly open

- **Finder:** a model-written review.
- **Symptom:** A login proceeded after 100 ms without its sync, and an operation behind two slow syncs after 2 s, without an alert. With `--audit-log-file`, the records of a failed or stalled sync did not reach the node's log.
- **Cause:** Each waiter had a timeout of its own, apart from the detection of a stall.
- **Fix:** A wait ends only when its sync succeeds, fails or has stalled for 2 s. In the last two cases the node first logs the records and counts the failure. Until a stalled sync returns, further records go to the node's log at once, so the operator can still log in.
- **Test:** `TestOperationBehindASlowSyncWaitsForItsOwn`, `TestUnsyncedRecordsReachTheLogOfTheNode` (internal/security/audit).
- **Cost:** On a slow disk a login waits for up to 750 ms instead of 100 ms.
- **Open:** A login whose sync takes from 750 ms to 2 s also proceeds with only the node's log and the alert. Waiting for it locked clients out; see [protocols7-1](protocols7-1.md). `TestLoginIsDurableDespiteASlowSync` is expected to fail.
- **Failed attempt:** The first version released the next waiters by requesting a sync, so a stuck disk was synced without end. It was committed although a test showed that.
