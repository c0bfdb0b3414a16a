# final4-2: images from before a recovery can still serve (open)

- **Finder:** a model tester (archive), against the fix of [archive3-2](bug-archive3-2.md).
- **Symptom:** The old images serve without the recovered cluster's writes, if that cluster's last history has no checkpoint yet or the old history was moved out of the archive. The newer disks are then refused as replaced.
- **Cause:** `RollbackCheck.ReadEnd` looks only at the archive's last history, and needs one of the disks' own cluster ID.
- **Not attempted:** It should accept any history of the successor that has a checkpoint. For a moved history, `api.IsRecoveredFrom` can tell a successor from its cluster ID alone.
- **Test:** `TestSuccessorCountsBeforeItsLastHistoryHasACheckpoint`, expected to fail. The moved history has none.
