# Our own consensus core

Status: current

## Problem

Identity changes the quorum rule: answers count by incarnation, and a cold start needs all slots and an intact majority.

| Option | Obstacle |
|---|---|
| etcd's raft | The quorum is a plain majority of IDs. With an ID per incarnation a power failure would leave no member at all |
| hashicorp/raft | It credits a reply to whoever was dialled, and owns its goroutines and timers, so a seed cannot reproduce a run |
| **A state machine of our own** | We must supply the evidence: `simulator.md` |

We did not build the first two; the obstacles are from the design study.

## Shape

- **Outputs are built when they are collected.** Ten proposals between two collections cost one append and one reply per follower, and any number of reads share one round. Tests count the 8 messages.
- **Acknowledgements are not queued behind the disk.** One message reports the received, durable and applied indexes and the newest round. Only a term or vote write holds messages back. With every disk stalled, a read still takes exactly one round trip in the simulator.
- **Nothing is retransmitted on a timer.** An overdue append is followed by an empty one on the same lane. Only its rejection proves a loss, so a slow 64 MiB entry is not sent twice.
- **A probe is also the join request.** A process without a leader probes whether or not it may campaign. The replies refer it to the leader, build a cold roster and feed `quorate status`. A separate announcement message was planned and turned out to be unnecessary.
- **Silence is measured by echo.** A reply proves life at the time its heartbeat was sent, so a late packet cannot revive a dead claimant.

## Cost

`go test -bench . ./internal/consensus/replica` runs all five replicas on one goroutine. The 2-core machine was overloaded, so the times are single noisy runs (the unchanged read path measured 3.0 and 5.7 µs); the byte counts are exact.

| Operation | Time | Allocated |
|---|---|---|
| Read round | 3 to 6 µs | 0 |
| Commit 16 entries of 150 bytes, tail bounded by 32 MiB only | 89 µs | 25,899 B |
| The same, tail also bounded by 32,768 entries and grown by doubling (8bb613d) | 43 µs | 7,883 B |

Messages and writes alias the in-memory tail, so it cannot be a ring. We had assumed that `append` would amortize the moves well enough. But it grows a large slice by only a quarter, and each move copied some 170,000 entry headers on the goroutine that also confirms reads. The two changes were not measured separately.
