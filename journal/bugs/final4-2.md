# final4-2: images from before a recovery can still serve

Status: closed

- **Finder:** a model tester (archive), against the fix of [archive3-2](archive3-2.md).
- **Symptom:** The old images serve without the recovered cluster's writes, if that cluster's last history has no checkpoint yet or the old history was moved out of the archive. The newer disks are then refused as replaced.
- **Cause:** `RollbackCheck.ReadEnd` looks only at the archive's last history, and needs one of the disks' own cluster ID.
- **Fix:** Any history of a successor counts once its checkpoint or its log holds SQL data. Each history also lists the clusters that its own replaced, and inherits that list, so a moved history, a second recovery and `--discard-cluster` are covered. For a history without the list, `api.IsRecoveredFrom` recognizes one recovery.
- **Test:** `TestSuccessorCountsBeforeItsLastHistoryHasACheckpoint`, `TestSuccessorCountsAfterTheReplacedHistoryWasMoved`, `TestDiscardedDiskIsRefusedOnlyOnceItsSuccessorHasData`.
- **Cost:** One small object in such a history. An ordinary cold start sends no more requests.
