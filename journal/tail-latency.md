# Tail latency under churn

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

## The 30-minute run

Its first two minutes had a read p99 near 3 ms and one leader kill with a stall of 130 ms, and we
expected the targets to hold. They did not; `docs/performance.md` has the figures.

- The other 19 kills stalled for 201 to 358 ms. With their backlogs they use about half of the 1% budget.
  We suspect that restarted nodes got few huge pages once the kernel's file cache had filled memory,
  so that unmapping was slow again. We did not check it, and it is the first thing to test.
- The host took 5% of the machine on average, and up to 12%. Read p99 was 5 to 7 ms in such periods.
- The run ended with the verdict FAIL, because its audit could not connect. The audit's client had been
  idle and knew only the first five addresses, all of which churn had retired. The nodes' logs show no
  crash. The benchmark now reconnects first, but the 30 minutes were not repeated.
