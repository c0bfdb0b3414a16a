# history10-3: a leader with a wrong date deletes the archive's past

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** a node that was 8 days ahead led for 4 s, and deleted all checkpoints but the newest, with their log. Later leaders wrote no periodic checkpoint until that date. 0.4.0 has the bug.
- **Cause:** retention counted back from the leader's clock, and a negative age counted as recent.
- **Fix:** before the head's end time jumps, the leader records the jump in the archive. Retention counts back from the head and skips the jumps. A checkpoint from the future makes the next one due, and expires with it.
- **Rejected:** comparing the members' clocks does not protect a standalone node. A limit in memory ends with the leader's next restart.
- **Test:** `TestRetentionCountsNoJumpOfTheClock`, `TestCheckpointFromTheFutureDelaysNoOther`.
- **Cost:** an outage looks the same, so it delays deletions by its length, at most by one retention period. So does a leader whose clock was behind. Leaders of earlier releases ignore the record.
