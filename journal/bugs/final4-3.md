# final4-3: complete disks are refused after another cluster has written to their archive

Status: closed

- **Finder:** a model tester (archive). The fix of [archive3-2](archive3-2.md) introduced it.
- **Symptom:** After a reboot, disks with every write elect no leader until `--accept-data-loss`. It takes a recovered copy that shares the archive and starts first, or an `init` with `--discard-cluster` that was never restored.
- **Cause:** `RollbackCheck.ReadEnd` compares only the start of the last history with the end of the cluster's own.
- **Fix:** A cluster is no successor if it ever wrote at the same time as the disks' own, or if its history holds no SQL data.
- **Considered:** A comparison with the other cluster's first history. It would miss the old image of a standalone node that was started with `--accept-data-loss` and has taken writes since.
- **Test:** `TestCopyThatRanBesideTheClusterIsNoSuccessor`; `TestDiscardedDiskIsRefusedOnlyOnceItsSuccessorHasData` has both sides.
- **Cost:** A cold start reads a later cluster's log up to its first write.
