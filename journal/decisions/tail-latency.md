# Tail latency under churn

Status: current

## Problem

Commit 188a7fc, tagged `baseline`, was the first to run the main job on 32 cores (2 GB, HTTP, 109 s,
six replacements). Every answer was right, but p99 was 836 ms for reads and 1,024 ms for writes, the
longest write stall was 382 ms, and a wipe took 15 to 17 s to become a voter.

The budget is small. The leader dies every 90 s, so all disturbances together may delay 0.9 s of
traffic in that time.

## Steps

Single runs on shared hosts unless stated.

| Finding, and how we knew | Change | Its own gain |
|---|---|---|
| The host took 30% of our CPU time in that first run, and its p99 came from a backlog in the first 3 s | None. We now record steal time with every run | Not separable from the next row |
| Linux unmaps a killed process before it resets its sockets | Huge pages for the page cache | Stall 382 to 146 ms, read p99 836 to 30 ms, on a quiet host |
| `gctrace` showed marking phases of 20 to 45 ms every 8 to 12 s, in the seconds with spikes | `GOGC=400` unless set | A collection about every 35 s under churn. Peak memory of the leader rose from 1.7 to 2.1 GB |
| A follower with a recent connection saw the leader's death 55 ms before the others. The kernel closes the highest descriptors first | High duplicates of peer connections and listeners | With the rows above and the event loops: stall 132–139 to 87–100 ms, three alternating runs at 190 MB |
| Each snapshot was followed by a spike of 30 to 300 ms. We blamed the burst of messages | Smaller appends, and one disk read for each tick | Spikes of 22 to 76 ms remained |
| A profile of those seconds showed 0.43 s of log decoding under the replica's lock | Read-ahead outside the lock | Three of the next five transfers ended without a spike; the others had 13 and 44 ms |
| Learners received checkpoints that were 22 s old, so replay took as long as the transfer | Checkpoints at 40 MiB/s instead of 24; the newest one is the first source | Wipe to voter 17–21 s to 14–16 s, on different hosts |

## What did not help

- `GODEBUG=gcshrinkstackoff=1`: marking took 16 to 30 ms against 18 to 19.
- `SCHED_BATCH`, and a 100 µs scheduler slice: read p99 of 7.6 and 10.5 ms against 6.9.
- Pinning the generator and the nodes to different cores gave 3.3 ms against 6.2, but a product cannot do that.
- [Busy polling](event-loop.md).

## The first 30-minute run

Its first two minutes had a read p99 near 3 ms and one leader kill with a stall of 130 ms, and we
expected the targets to hold. They did not: at b8ce8e8, p99 was 9.2 ms for reads and 16.9 ms for writes.

- The other 19 kills stalled for 201 to 358 ms. With their backlogs they use about half of the 1% budget.
  We suspect that restarted nodes got few huge pages once the kernel's file cache had filled memory,
  so that unmapping was slow again. We did not check it, and it is the first thing to test.
- The host took 5% of the machine on average, and up to 12%. Read p99 was 5 to 7 ms in such periods.
- The run ended with the verdict FAIL, because its audit could not connect. The audit's client had been
  idle and knew only the first five addresses, all of which churn had retired. The nodes' logs show no
  crash. The benchmark now reconnects first, but the 30 minutes were not repeated.

## Attributing each slow request

Per-second percentiles could not say what used the 1% budget. A throwaway patch logged each read over
5 ms and each write over 10 ms, beside every slow fsync, confirmation round, lock hold, collection and
generator delay. A script gave each slow request the first cause that overlapped it. The table has the
percentage of all reads that were slow, in single runs over HTTP at 1.9 GB.

| Cause | 248c055, 252 s | 39ac077 without the processor limit, 90 s | 39ac077, 216 s |
|---|---|---|---|
| Failover | 0.21 | 0.09 | 0.17 |
| Garbage collection on the leader | 0.13 | 0.12 | 0.05 |
| The replica's lock held for over 1 ms | 0.51 | 0.11 | 0.04 |
| A confirmation round over 2 ms | 0.56 | 0.46 | 0.26 |
| An event loop that did not run | 0.34 | 0.41 | 0.01 |
| The generator sent late, or no cause found | 0.47 | 0.53 | 0.18 |
| **Total** | 2.22 | 1.73 | 0.71 |
| Read and write p99, ms | 10.1, 17.4 | 6.4, 10.6 | 4.4, 8.5 |
| Stolen cores, loading included | 0.5 | 1.2 | 1.3 |

| Finding | Change | Its own gain |
|---|---|---|
| A killed leader's sockets stayed open while Linux freed its memory | [A memory holder](teardown.md), already in the first column | Longest stall 44 ms, from a median of 280 |
| The read-ahead had not fixed the spikes after snapshots. The leader still waited for it under the lock, 5 to 15 ms at each tick, for half a second | The leader skips a peer until its entries are ready. That also replaced the budget of one disk read per tick | The lock row, first to second column |
| Slow writes overlapped slow fsyncs on two or more nodes: 1.38% of all writes | [Delta records](delta-records.md) | 0.64% in the second column; disk writes 179 to 103 MB/s |
| Threads waited for a processor while others were idle | [The processor limit](processor-limit.md) | Second to third column |
| Collections charged 220 to 1,300 ms of assists to requests | [Reads that allocate nothing](allocation.md) | None visible: 0.13 to 0.12 |

Skipping a peer had a trap, which we saw before running it. A background read that stops where the
in-memory tail begins never reaches the tail, because new writes move it meanwhile. Disk reads therefore
extend into the tail.

Transparent huge pages for every process, `sched_yield` after each task, and fewer processors for followers
gave no gain above the noise. Nothing helps against a busy host: a 144 s run at 08c2463, with about 400
stolen core-seconds, had a p99 of 12.3 ms for reads and 23.0 ms for writes.

## The second 30-minute run

At 35f01d8 it met every target and passed its audit; `docs/performance.md` has the figures. It was the only
such run of that commit.

With the disk capped at 218 MB/s, a 90 s run had a write p99 of 10.6 ms. We guessed that the snapshot rate of
160 MiB/s left the log too little, but 128 MiB/s gave 22.5 ms and wipes of 10.6 s instead of 9.0. That run had fewer
slow periods, and its p99 came from two of them: the failover and one unexplained write spike. Runs this short cannot
rank the two rates, so the default stays.
