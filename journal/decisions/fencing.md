# A successor fences the cluster that it replaces

Status: current

## Problem

A cluster was paused, an operator followed "Every disk lost" on the same archive, and the cluster resumed. Thirty seconds later both clusters
acknowledged an invoice with ID 2. Both reported a conflict in their status and went on.

## Design

The fact "Y replaces X" is recorded once, in the first view of Y, from `--discard-cluster` or `recover --fence`. It reaches X in three ways: Y's leader writes
`fences/X` to the archive, which X polls; Y's members answer any message of X with a fence; and a fenced member of X passes it to each peer that contacts it.
A fenced process withdraws from consensus, stays up to explain itself and to tell the others, and stores the fence in its data directory.

## Options

| Question | Rejected | Why |
|---|---|---|
| What is the evidence? | The histories' `replaced-clusters` object, which 0.5.0 already writes | It also lists every `recover`, so a drill on a copy would stop production. And finding it takes a listing of all histories |
| | The flag of a running node | The runbook says that it may stay set. A stale flag on a test cluster would fence production at the upgrade, and a flag that is removed would end the fence. At the founding, the archive's liveness check has just passed |
| How does a node stop? | It exits | It could not tell its peers, and a supervisor's restart loop hides the reason |
| How is it lifted? | A command that edits the disks and the archive | Members would fence each other again unless all were edited at once, and a wiped replacement would lack the edit. `--lift-fence SUCCESSOR` is stateless, and names one successor only |
| How short is the window? | Polling alone | After SIGCONT, the requests in the sockets win the race against the poll |
| | A lease on the archive | It closes the last case below, but an outage of the archive would stop writes |

**The hold.** A process that starts, or finds that its own 50 ms tick is over 2 s old, holds incoming consensus messages and the completion of log writes until
one read of the archive has ended, for 1 s at most. Without acknowledgements a leader commits nothing and confirms no read, so no protocol adapter needs a check.
The successor waits 2.5 s for signs of life before it discards a cluster, so every pause that can contain a replacement triggers the hold. It costs a clock read for each message.

The leader polls twice a second and followers every 5 s: 2.8 reads a second for five nodes, about $3 a month at $0.40 for a million.

## What remains

- A cluster that reaches its clients but neither the archive nor the successor keeps serving. Only a lease excludes that.
- A standalone node can answer a read from before the fence during the hold, because its reads need no message.
- A successor whose archive refuses writes serves before the fence is there. Its status shows the archive as failing.
- 0.5.0 knows no fences. It drops the connection on which one arrives.

## Tests

`TestFences` in the simulator, with four mutations; `test/archive/fence_test.go` on real processes, where the writes wait in the sockets of the paused nodes.
`TestDiscardedDiskIsRefusedOnlyOnceItsSuccessorHasData` became `TestDiscardedDiskServesOnlyAfterItsFenceIsLifted`: a disk that is found after an empty successor has formed
now needs `--lift-fence`.
