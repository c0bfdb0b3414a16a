# archive3-3: a restart of all processes after a reimage during an archive outage loses the unarchived log (open)

- **Finder:** a model tester (archive), against the fix of [operator2-2](bug-operator2-2.md).
- **Symptom:** every node is replaced while the archive is unreachable, and then all processes stop at once. The states of the outage cannot be restored. The database itself loses nothing.
- **Cause:** those entries exist only in the backlogs, whose files end with their processes.
- **Not attempted:** there was no time. It needs a durable backlog, with a format and a check that it belongs to the disk's history.
- **Avoidance:** until the archive has caught up, restart one node at a time.
- **Test:** `TestPowerFailureAfterReplacingEveryNodeDuringAnOutageLeavesNoGap`, an expected failure.
