# identity-9: `failure_tolerance` counted a full voter

Status: closed

- **Finder:** a model tester (identity).
- **Symptom:** the status promised to survive a failure that then stopped all writes.
- **Cause:** a voter counted if it answered heartbeats and had a database.
- **Fix:** a member that stores none of its missing entries for 625 ms is stalled. It counts neither toward the tolerance, the zones or a standby's readiness, nor toward the quorum that a removal must leave.
- **Test:** scenario "tolerance with a voter that stores nothing".
- **Cost:** none. A new leader needs 625 ms to notice, and a voter that lacks no entry is not stalled.
