# suspects-5: with `--bootstrap-expect`, a reimaged cluster serves an empty database

Status: closed

- **Finder:** a model tester (suspects).
- **Symptom:** after every disk and runtime directory is lost, the nodes form a new cluster and accept writes.
- **Cause:** the flag asks empty nodes to do that. Without an archive, a first start and a total reimage have the same command line, disks and tmpfs, so no rule can accept one and refuse the other.
- **Considered:** removing the flag or demanding a second one breaks the documented command lines of disposable clusters. Limiting it to loopback breaks those in containers, and leaves this case. A date in the flag depends on clocks and is also a new command line. None was built. With an archive, or one surviving runtime directory, the nodes already refuse.
- **Attempt:** members were made to ignore the flag and wait for `quorate init`. No first start with the flag then formed a cluster, and six scenarios of `TestBootstrap` failed before their first step. The two cases differ in nothing, so the change was undone.
- **Avoidance:** create lasting clusters with `quorate init`.
- **Test:** `TestReimagedHostsWithBootstrapExpectServeNothing`, an expected failure.

**Closed in 0.6.0:** `serve` refuses the flag unless every `--join` address is a loopback address or `localhost`, and `quorate init` waits for its nodes.
Names are not resolved, because the result can change between starts. The loopback case and a standalone node keep the behavior by design, and are
[core-4](core-4.md). `TestAutomaticBootstrapNeedsLoopbackAddresses` and `TestInitWaitsForItsNodesAndNamesTheMissingOne` cover the change.
