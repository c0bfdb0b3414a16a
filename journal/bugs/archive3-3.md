# archive3-3: a restart of all processes after a reimage during an archive outage loses the unarchived log

Status: closed

- **Finder:** a model tester (archive), against the fix of [operator2-2](operator2-2.md).
- **Symptom:** every node is replaced while the archive is unreachable, and then all processes stop at once. The states of the outage cannot be restored. The database itself loses nothing.
- **Cause:** those entries exist only in the backlogs, whose files ended with their processes.
- **Fix:** the backlog is a synced file in the data directory. A start keeps it only if it has the disk's cluster ID and holds the entry at the log's base, with that term. A later snapshot discards it, because that can come from a cluster that was rolled back; the node then copies the entries again.
- **Test:** `TestPowerFailureAfterReplacingEveryNodeDuringAnOutageLeavesNoGap`, `TestBacklogSurvivesOnlyBeforeItsOwnLog`.
- **Cost:** one sync for each 4 MiB of backlog. A missing or damaged file never prevents a start.
