# storage-9: fast writes filled a follower's volume for good

Status: closed

- **Finder:** repeated runs of the test suite, in which `TestRunbookRecoversFromAFullDisk` hung once.
- **Symptom:** with one node down, all writes stopped until the other follower's volume was grown. Its log filled 100 MiB, for a
  database of 4 to 12 MiB.
- **Cause:** only a checkpoint frees the log, and the log had taken the checkpoint's space. The leader's growth budget should
  prevent that, but it follows reports that are up to 750 ms old, and grants the same space at each renewal. A new leader has no
  report at all. The follower also zero-fills spare segments whatever space is left. It takes a reserve that one second of writes can fill.
- **Fix:** the node protects itself. For each 256 KiB that its log grows, it measures the volume. If less than an eighth of the
  reserve would remain beside the dirty pages, it first writes a checkpoint and compacts the log (`makeRoomForLog`).
- **Failed attempt:** the leader deducted from each report the log bytes written since its measurement. The test still hung
  often. A trace of the follower's files then showed the missing first report and the spare segments.
- **Rejected:** making the log wait until there is room. A compaction is itself a write of the log, so that wait need never end.
- **Test:** `TestFastUpdatesDoNotFillTheVolumeOfARequiredFollower` (test/cluster). It gives the leader a larger volume, and hung in
  2 of 4 runs before the fix. The first test's scenario did not hang again in 240 runs.
- **Cost:** one `statfs` for each 256 KiB of log. On a nearly full volume, a write of the log can wait for a checkpoint.
