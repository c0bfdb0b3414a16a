# archive3-2: images from before `quorate recover` serve the old state

Status: closed

- **Finder:** a model tester (archive), against the fix of [core-1](core-1.md).
- **Symptom:** the recovered cluster archives writes, the earlier images start on rebooted hosts, and they serve without those writes or any report.
- **Cause:** the check read only the histories of the disks' own cluster ID.
- **Fix:** it also refuses if the archive's last history has another cluster ID and a checkpoint, and began after every history of this ID had ended. That covers `--discard-cluster` too.
- **Test:** `TestOnlyALaterClusterCountsAsASuccessor`.
- **Cost:** the order of the two histories depends on the leaders' clocks. If they overlap, nothing is refused.
