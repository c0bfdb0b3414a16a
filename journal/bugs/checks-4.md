# checks-4: a new leader on a full volume refused a write for which a quorum had space

Status: closed

- **Finder:** CI, in `TestFullLeaderHoldsWritesForItsSuccessor`. The test failed in 1 of 150 further runs.
- **Symptom:** a write got the final error "disk is full" instead of waiting for a leader with space.
- **Cause:** the growth budget is renewed every 250 ms. A new leader held refused writes while it lacked a voter's report, but
  reports can remain from its earlier term. If a renewal fell between the election and the voters' first answers, the leader
  had every report and no reachable voter, and concluded that no successor existed.
- **Fix:** for its first 2 s, a leader also waits for each voter's answer. That period now starts with each term; it used to
  start only if a renewal had seen the node as a follower.
- **Test:** `TestNewLeaderAwaitsAVoterThatHasOnlyReportedInAnEarlierTerm` (internal/node). The cluster test is unchanged. With a
  temporary patch that delays each renewal until an election, it failed in 40 of 60 runs before the fix, and in none of 60 after it.
- **Wrong guess:** that the reports were from before the test grew the volumes. The node had led twice since then.
- **Cost:** while a voter is down, a new leader's final refusal can come 2 s later.
