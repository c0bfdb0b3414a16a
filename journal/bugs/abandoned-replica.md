# abandoned-replica: a replica answered a read from a history that the voters had abandoned

Status: closed

- **Finder:** a model, by reading the rule for a replica's reads, and then on real processes.
- **Symptom:** Every voter was rolled back to an image while a replica was paused. The replica resumed and answered one read with rows that the cluster no longer had, in 2 of 4 runs.
- **Cause:** A cold start waits for no replica, so its incarnation stays in the view. The leader confirmed its read before an acknowledgement had shown the divergence, and the replica had already applied that index.
- **Fix:** A leader confirms a replica's reads only after an acknowledgement that agrees with its log. Until then the replica forwards them.
- **Second fix:** A new leader also streamed entries to it at once. Both histories had the same term, so the replica applied them to its abandoned database, and the next view made its acknowledgements agree. Only the hash of a page that both had changed led to a repair. A member without a slot now gets entries only after an acknowledgement. Standbys of 0.5.0 have this gap too.
- **See also:** [abandoned-snapshot](abandoned-snapshot.md).
- **Test:** "replica outlives a cold start from old images" in `TestOldImages`, with two mutations.
- **Cost:** After an election, a replica or standby gets its first entry one round trip later, and a replica forwards reads meanwhile.
- **Notes:** The rollback is beyond the fault budget. A replica that is reachable during the cold start supplies its newer log, or prevents the start.
