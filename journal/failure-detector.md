# Suspecting a silent leader sooner

## Problem

A silent leader stalled writes for 541 ms, and the target is 150 ms. A host that steals the processor for 200 ms looks the same for the first 200 ms, so a short fixed timeout must cause elections.

## Design

Heartbeats go out every 20 ms instead of 50. A follower *suspects* the leader after twice the longest recent delay, from 80 to 500 ms. Suspicion only enables probes and pre-votes. The follower keeps its leader, forwarded requests and readiness until 500 ms have passed or the term changes, so a mistake by a minority costs a few messages.

We used a windowed maximum, not a mean and variance as in the phi accrual detector. Under load there are thousands of tiny gaps each second, and only the rare long one matters.

## Each part's own gain

Elections in five simulated runs of two minutes, five voters:

| Delay | Fixed 80 ms | Delays of the last 10 to 20 s | Also wrongly deposed leaders of the last 5 to 10 min |
|---|---|---|---|
| 80 ms round trip; queues of up to 200 ms; pauses of up to 50 ms | 0 | 0 | 0 |
| Frequent pauses of up to 300 ms | 220 | 1 | 1 |
| Rare pauses of up to 300 ms | 27 | 5 | 5 |
| Each leader pauses for 200 ms every 15 s | Not run | 35 | 5 |

The last column looked useless until we added the last row, a delay that follows the leader's load. The first such pause always costs one election; no detector that meets the target can avoid it.

## Failover

Simulated, fsync up to 10 ms, 200 seeds: a silent leader costs a median of 116 ms and at worst 136 ms, against 535 and 566 ms.

Five real processes, one write through a follower right after the signal, on two cores with a load average of 19 to 25:

| Signal to all of the leader's processes | Trials | Best, median, worst |
|---|---|---|
| SIGSTOP, release 0.2.0 | 7 | 477, 513, 597 ms |
| SIGSTOP | 15 | 106, 139, 195 ms |
| SIGKILL | 9 | 29, 44, 188 ms |

The suspicion timeouts were 80 to 129 ms. With the benchmark's 200 writes/s on the same overloaded machine, the median of 10 pauses was 407 ms. The rated load has not been measured.

## What failed

- A process that had been paused kept a 500 ms timeout for 20 s. A pause beyond the election timeout now only restarts the one-second measurement.
- The benchmark resumed a paused leader as soon as another served, and its median stall was 579 ms. Such a pause is exactly what the detector learns to tolerate, so it now lasts 2 s.
- With an 80 ms round trip, a voter with a longer log collected pre-votes just before another's election and deposed the winner. A prober now discards its pre-votes when it sees a vote request of a new term.
