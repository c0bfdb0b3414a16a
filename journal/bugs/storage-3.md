# storage-3: VACUUM on nearly full volumes stopped all writes

Status: closed

- **Finder:** a model tester (storage).
- **Symptom:** `VACUUM` or `DROP TABLE` used up the reserve of every node, and no checkpoint could run again.
- **Cause:** Moved pages were not charged to the disk budget, and erased pages took space (storage-2). Cleaning ran only inside the flush of a new version, and its failure discarded the checkpoint.
- **Fix:** `VACUUM`, staging and merging charge each step and may use a quarter of the reserve. A step waits 15 s for space; then a statement fails and a cleanup retries. While space is low, cleaning follows the commit of the checkpoint, runs without a new version, and copies less if it must.
- **Test:** `TestJobsThatCopyPagesWaitForDiskSpace`, `TestLowSpaceCleansWithoutNewVersion`, `TestCheckpointCommitsIfCleaningFindsNoSpace`.
- **Cost:** A second manifest write for each checkpoint while space is low. Jobs are slower on a nearly full volume.

Erasing stays uncharged, because it is what frees space. `revokeStaging` and `DiscardUnpublished` stay uncharged, because they cannot wait.
