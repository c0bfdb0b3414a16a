# final4-3: complete disks are refused after another cluster has written to their archive (open)

- **Finder:** a model tester (archive). The fix of [archive3-2](bug-archive3-2.md) introduced it.
- **Symptom:** After a reboot, disks with every write elect no leader until `--accept-data-loss`. It takes a recovered copy that shares the archive and starts first, or an `init` with `--discard-cluster` that was never restored.
- **Cause:** `RollbackCheck.ReadEnd` compares only the start of the last history with the end of the cluster's own.
- **Not attempted:** It should compare with the first history of that cluster ID. The fix of archive3-2 stays, because its bug lost writes silently, and this one loses nothing.
- **Test:** `TestCopyThatRanBesideTheClusterIsNoSuccessor`, expected to fail.
