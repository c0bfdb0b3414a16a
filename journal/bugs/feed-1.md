# feed-1: the change feed lost a position during consecutive replacements

Status: closed

- **Finder:** the fault harness (`--production --clusters 12 --rate 400`, seed 6, commit 70325117), after 426 replacements. The last faults were a wipe, a partition and a restore. Its files were not kept.
- **Symptom:** a consumer that was seconds behind got `position_lost`, far below the retention. No change was skipped silently.
- **Cause:** the leader of five members decodes nothing, and a node that took a snapshot was ready before it had copied its gap. After failed attempts, that copy waited up to 8 s.
  Two replaced followers, then two more, so removed all four copies. The test shows this; that the harness met the same sequence is an inference.
- **Wrong guess:** two tests passed without the fix, because a replacement in a young cluster replays the log and decodes it.
- **Fix:** readiness waits for the copy, which is then tried ten times a second. It stops waiting once no member has more, after 5 s without progress beside a silent member, or after 30 s of errors.
  Voting does not wait, so the feed cannot reduce the database's tolerance.
- **A second cause,** which the harness found with that fix in place. Two followers were down, and a new leader committed entries with the other two, of which one was then restored from an image. The other became
  the next leader before it had applied them. Both skipped them as leaders, and the two that returned skipped them in the replay after their snapshots. The first fix had checked the followers once a second
  and assumed that they sufficed until then.
- **Fix of that kind:** a node skips decoding only on evidence that others do it. A leader decodes until it has applied the entries of earlier terms and has seen, within the last 100 ms, a majority of followers keep up.
  A voter decodes during a replay too, which makes that replay slower while a slot exists.
- **Test:** `TestReplacementIsReadyOnlyOnceItHasCopiedTheFeed` and `TestLeaderDelegatesDecodingOnlyToAMajorityOfFollowers`. Only the fault harness runs the second sequence.
- **Cost:** a new status field, `awaits_feed_backlog`. A stalled consumer delays the readiness of each replacement by the copy of its backlog.
