# Reads on every voter

Status: current

## Problem

At the rated load the leader used 8 cores and each follower 1. With three cores for each node, release 0.2.0
saturated at 34,000 requests/s, half the rated load.

## The rule

Release 0.2.0 let the leader read its published version without waiting for the commit index
([read path](read-path.md)). That is wrong once a follower executes reads: it can apply an entry first and
reveal it, and a later read on the leader misses it. Publication on the leader is now a pointer swap, so every
node follows one rule, Raft's ReadIndex. The rule is in `raft`, where the simulator runs it.

| Question | Choice | Alternative, not built |
|---|---|---|
| How does a follower ask? | Two message kinds on the control lane | A call over the forward stream: outside the simulator, and more goroutine wakeups |
| What binds a reply? | The recipient's incarnation, and a request number that starts at random | Numbers from 0: a restart keeps the incarnation, so an old reply confirms a new read |
| A lost request or reply? | A new request after 50 ms. A reply answers all earlier requests too | Refusing, which would move the load to the leader |
| When does a voter forward? | From the time that it is 10 ms late until it reaches a later index on time | A timeout for each read, which every read on a slow node would pay |
| A repair between confirmation and execution? | No read gets a version below the highest published index | Checking the damage flag again, which a finished repair has cleared |

Two details were needed for latency. A follower applied only on its 5 ms tick, and now applies at once while
a read waits. And the commit index travels on the control lane and can overtake its entries, so the follower
remembers it.

A backup needed a second round to the leader for the same trap, and now needs one.

## Checks

Eleven mutations switch off one read rule each, and the simulator catches all. Our first script for "the leader
confirms a follower with an old round" missed it: a leader that resumes from a pause ticks first, and that starts a
new round. The script now delivers the request before the tick. 3,000 random seeds passed, with 435,000 of
623,000 reads on followers.

Drawing the request number shifted the random stream, and an unrelated script then failed: a new leader gave a vacant
slot to the first standby that had stabilized, a tick before one in a better zone. That was a real defect of
`autopilot`, and is fixed.

## The wait with few connections

Five nodes and the generator on 32 cores (AMD EPYC), 200,000 shipments, three runs of 2 s each, closed loop, in
thousands of requests/s. At most 0.2 cores were stolen in the runs on the leader, and 0.9 in the spread ones.
`QUORATE_VARIANTS` in commit 8b5bd02 selects the variants.

| Variant | One reader, on the leader | Mixed, 64 connections, on the leader | The same, spread |
|---|---|---|---|
| One round in flight | 2.3, 2.5, 2.6 | 71, 75, 75 | 43, 45, 44 |
| Execution overlaps the round | 2.6, 2.8, 2.9 | 70, 76, 77 | |
| **Two rounds in flight** | 2.5, 2.4, 2.6 | 82, 81, 85 | 54, 56, 54 |
| Four rounds | 2.5, 2.3, 2.4 | 82, 82, 72 | 58, 59, 60 |
| A round goes only to the last quorum | 2.4, 2.7, 2.5 | 59, 61, 58 | 36, 40, 39 |
| The same with two rounds | 2.5, 2.6, 2.6 | 62, 66, 65 | 42, 44, 43 |

- Overlap gains 12% for one reader and nothing at 64 connections. That is an upper bound, because the variant
  neither buffers results nor repeats a read whose version was too old. It was not worth those two mechanisms.
- We expected half the messages to be faster. It was 20% slower, probably because a round then waits for the slower of two
  answers instead of the second of four.
- One read takes 400 µs, of which overlap hides 45. We attribute the rest to its four socket hops, each of which wakes a
  sleeping thread. No variant reaches half of PostgreSQL's 7,900 reads/s of an earlier run.
- A follower's read has two more hops. Spreading pays when the leader lacks processors, and not otherwise: at the rated load on
  shared cores, with one round, the read p99 was 1.9 to 2.1 ms on the leader (0.2 to 1.0 cores stolen) and 3.3 to 3.7 ms spread (0.1 to 1.0).
  With two it was 1.7 to 2.1 ms (up to 0.2) and 3.1 to 3.4 ms (0.1). Four rounds gained little more and cost the leader 0.4 cores.

With three cores for each node and spread clients, the cluster now saturates at 163,000 to 180,000 requests/s.
[Tuned mechanisms](tuned-mechanisms.md) has the latencies.
