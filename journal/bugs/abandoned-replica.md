# abandoned-replica: a replica answered a read from a history that the voters had abandoned

Status: closed

- **Finder:** a model, by reading the rule for a replica's reads, and then on real processes. No release has the bug.
- **Symptom:** Every voter was rolled back to an image while a replica was paused. The replica resumed and answered one read with rows that the cluster no longer had, in 2 of 4 runs.
- **Cause:** A cold start waits for no replica, so its incarnation stays in the view. The leader confirmed its read before an acknowledgement had shown the divergence, and the replica had already applied that index.
- **Fix:** A leader confirms a replica's reads only after an acknowledgement that agrees with its log. Until then the replica forwards them.
- **Test:** "replica outlives a cold start from old images" in `TestOldImages`, with a mutation.
- **Cost:** A replica can forward reads for one round trip after an election.
- **Notes:** The rollback is beyond the fault budget. In one run, the replica instead received an entry that did not fit its database, and exited. A replica that is reachable during the cold start supplies its newer log, or prevents the start.
