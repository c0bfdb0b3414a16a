# core-3: a snapshot with memory rolls one voter back undetected (open)

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** A and C commit a write. C is restored with its memory, A fails before it reaches C again, and B and C elect a leader without the write.
- **Cause:** the snapshot restores the process and its token.
- **Why no protocol fixes it:** take a second run in which C is only paused from the time of the snapshot, and A fails before it sends the write. B and C have the same state and messages in both runs. In the second they must serve, because only one node has failed.
- **Considered:** a new incarnation after each jump of the clock turns that ordinary pause into an outage, and a restored clock need not jump. Commits on m + 1 voters stop writes after f failures. A generation ID from the hypervisor would tell the runs apart, but there was no virtual machine to test it on. None was built. The archive reveals such a loss if it has the write, and the status reports it. Refusing then, as for [core-1](bug-core-1.md), would make every election wait for the archive, because this process cannot know that it was restored.
- **Test:** `TestCommitSurvivesAMemorySnapshotAndALeaderFailure`, an expected failure.
