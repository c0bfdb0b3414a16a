# storage-spill: a leader exits if a spill of dirty pages gets ENOSPC

Status: closed

- **Finder:** a lead of a model tester (storage), with injected errors. A volume without free inodes reproduces it.
- **Cause:** only the applier of a follower waited for space. On the leader, the error ended the executor and the process.
- **Fix:** the page store's writer waits, for both. A leader that waits also transfers the leadership. The first version only waited, and relied on the transfer for low free space, which sees neither quotas nor inodes.
- **Test:** `TestLeaderSurvivesASpillWithoutDiskSpace`.
- **Cost:** the write that caused the spill can wait until there is space.
