# Suspecting a silent leader sooner

Status: current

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

## Toward 50 ms

The target fell to 50 ms, and to 10 ms for a handover. These runs are simulated: five voters, 5 ms ticks, hops of 0.2 to 0.4 ms, syncs of up to 2 ms, 100 seeds. Each cell is the median and the worst time between two acknowledged writes, in ms. Each row includes those above it. The command is `go test ./internal/harness/simulator -v -run UnderLoad -measure`.

| Change | Killed | Silent | Handover |
|---|---|---|---|
| None | 21.5, 25 | 100.5, 105 | 6.5, 9.5 |
| The first voter probes at once, the others 5 ms apart; a refused probe is answered again on suspicion | 9.5, 12.5 | 86.5, 90 | 6.5, 9.5 |
| **While clients write: heartbeats every 10 ms, suspicion from 25 ms** | 9.5, 12 | 33.5, 39.5 | 7, 9.5 |
| Vote requests overlap the candidate's sync (9bd5a2d, reverted) | 9, 13 | 32, 37.5 | 6, 9 |

The overlap removes one of four serial syncs. It needs an exception to the checked rule that no message precedes its term on disk, which 1 ms does not justify. With syncs of up to 10 ms it gained 2 to 4 ms.

An idle cluster keeps the old intervals, so its traffic is unchanged. So does one that only reads.

Needless elections in five runs of two minutes with 100 writes/s, and the total time in write stalls of over 25 ms:

| Delay | 80 ms minimum | 25 ms minimum |
|---|---|---|
| 80 ms round trip | 0; 0.46 s | 0; 0.47 s |
| Queues of up to 200 ms | 0; 522 s | 0; 516 s |
| Frequent pauses of up to 50 ms | 0; 52.6 s | 1; 52.3 s |
| Frequent pauses of up to 300 ms | 1; 52.3 s | 3; 46.6 s |
| Rare pauses of up to 300 ms | 5; 6.2 s | 5; 4.8 s |
| Each leader pauses for 200 ms every 15 s | 5; 6.8 s | 5; 6.5 s |

The three extra elections added no stalled time, but the simulator has no cold caches. A host that pauses for more than about 20 ms raises the timeout above the target, by design.

Our first version answered every refused probe. Two voters that had been probing for a while then got their last pre-vote at the same instant and split the vote, which cost 140 ms. None of the 600 failover seeds showed it; we saw it in the trace of an unrelated script. Only the best prober is answered now.

A check on five real processes gave no usable timing: at a load average of 20 to 50 on two cores, release 0.3.0 timed out requests too. In two runs, 24 leader faults caused 24 elections and no wrong answer.

[The timeline of real failovers](leader-change.md) later showed that one delay should not count while clients write.

## Nine elections in 51 minutes

On five machines, 0.5.0 had nine elections without a fault of the leader. We did not have their logs, so this is an inference.

While clients write, a silence of 22.5 ms starts an election unless such delays recur in 4 of the last 12 quarter seconds, or
two leaders were wrongly deposed in the last 5 to 10 minutes. Isolated longer pauses thus cost up to two elections in each 5 to 10
minutes, which is 10 to 20 in that time. Such pauses are common there: the same messages without a database had a p99.9 of 32 ms
and a maximum of 50. Where the pauses were constant, about 10 minutes under load with up to 3.6 stolen cores, only a
leader beside 24 busy loops was deposed. Each replacement also erases a voter's memory of mistakes.

| Option | Judgment |
|---|---|
| A higher minimum | It breaks the 50 ms failover on every quiet network |
| Remember single pauses for minutes | Not built. One pause would slow every failover in that time |
| **Make the election harmless** | It stalls writes for about as long as the pause would. Its real cost is the rollback of a long job |

The leader's health message therefore says when a job has run for a second, and the followers then wait the whole election
timeout. A kill is still noticed at once, through the reset. A silent leader costs 500 ms instead of 50 during such a job.
