# core-3: a snapshot with memory rolls one voter back undetected

Status: open for a restored voter that no elector has heard since the snapshot

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** A and C commit a write. C is restored with its memory, A fails before it reaches C again, and B and C elect a leader without the write.
- **Cause:** the snapshot restores the process and its token.
- **Fix, where the hypervisor reports the restore:** the node maps the generation counter of `/dev/vmclock0`, and compares it before every input of the replica. After a change it sends nothing and exits. The counter is also part of the boot ID, so the token and the witness record expire, even if the process was stopped at the snapshot. The node is then an old image on a rebooted host, which the fault budget covers.
- **Why no protocol fixes the rest, even for one node:** take 2f + 1 voters: C, a group A of f with the leader, and a group B of f. In run 1, a snapshot of C is taken, A and C commit a write, C is restored, and A fails. In run 2, C is only paused from the snapshot on, and A fails before it sends the write. B and C have the same state, clocks and messages in both runs. In run 2 only f nodes have failed, so they must serve. They therefore serve in run 1, without the write. A must acknowledge in run 1, because it cannot tell that B has not failed.
- **Considered:** a new incarnation after each jump of the clock refuses in run 2, and a restored clock need not jump. Commits on m + 1 voters stop writes after f failures. A read of the archive before every election would slow each failover and miss the last 0.5 s. The kernel's `vmgenid` driver uses its ID for its own random generator, and offers no value that a process can compare before it votes.
- **Test:** `TestRestoredVoterAnswersNothingAndStops` and `TestOnlyAReportedRestoreChangesTheBootID` use a file with the device's layout. No real device or snapshot was available. `TestCommitSurvivesAMemorySnapshotAndALeaderFailure`, without a counter, is an expected failure.
- **Cost:** one memory read for each input. With the device, a suspend to a file and its resume also count as a reboot, because the hypervisor reports both alike.

**In 0.6.0:** members exchange counters, which expose the usual case. See [old-images](../decisions/old-images.md). The expected failure covers the case of the proof,
in which no elector has received one since the snapshot.
