# One pool of workers for clients and peers

## Problem

In 0.3.0 a read crossed four goroutines and a forwarded write fifteen. On a virtual machine each crossing wakes a
thread, which costs more than the SQL. A prototype without a database, whose loops own their sockets, has a p99 of
0.3 ms for reads and 1.4 ms for writes ([the floor](generator-pacing.md#the-floor)).

Unless stated, figures are **single runs of 3 to 6 s** at the rated load on 32 cores, with 100,000 to 500,000 shipments
and no churn, as read p50 / read p99 / write p99 in ms. The number in parentheses is the stolen cores. It changed from
0 to 13 within minutes, and it dominates everything else, so only rows with similar values can be compared.

## How a request waits

The design asked for records in queues and no coroutines. A record without a stack needs every layer between the socket
and the quorum to be resumable: three protocols, TLS, access rules, statistics, routing, forwarding and transactions.
That is a second implementation of each, or a fast path for a few message sequences. We did not build it.

A waiting request is instead a record that holds its stack, and a worker continues it with a direct switch. The switch
is 1.4 to 1.6% of the leader's CPU time at saturation. Cold stacks cost more, which we did not isolate. What made the
coroutines of 0.3.0 a burden is gone: there is one scheduler and no governor, and no code has to announce a wait. A
context's `Done` method does that, and a monitor replaces a worker that blocks in any other way.

## Shared or owned sockets

Commit b8aca01 has both, and the other variants below behind environment variables.

| Design | Rated load | Reads/s at saturation |
|---|---|---|
| 0.3.0 | 0.70 / 2.65 / 5.31 (0.0) | 317,000 (4.1) |
| **One epoll set and queue for all workers** | 0.30 / 1.00 / 3.01 (0.0); 0.35 / 1.89 / 4.42 (0.6) | 221,000 (4.3) |
| Each of 10 workers owns its sockets | 0.45 / 8.96 / 10.6 (0.4) | 292,000 with 20 (3.7) |
| The same with 8 | 0.65 / 25.3 / 27.4 (0.2) | |
| Four groups of five workers | | 289,000 (1.6) |

An owner that is unlucky in its share of the peer sockets, or loses its processor, delays all of its connections. We
chose sharing for the p99. **It costs a quarter of the peak reads.** In three alternating runs of 2 s on a quiet host, the
final code served 339,000 to 374,000 reads/s and 307,000 to 324,000 mixed requests/s. Two runs of 0.3.0 gave 458,000 to
483,000 and 328,000 to 352,000. The queue and its lock are only 3% of the profile. We suspect cache misses, as each
connection moves between processors. A first attempt at returning a backlog's tasks to their last worker hung the
nodes, probably because its queues' mutexes were never initialized, and was not committed. That idea is still untested.
The two designs were not compared beside a long report.

## The first version was slower than 0.3.0

It gave 0.67 / 4.74 / 9.98 (1.4) against 0.80 / 2.98 / 7.17 (1.4), on 15 cores. It added a worker at each short backlog,
at each cache miss and for each stall of 1 ms. The leader switched threads 133,000 times a second, and its threads
waited 3.7 cores' worth in run queues. This kernel often queues a woken thread behind a running one although other
processors are idle, and its tick is 4 ms. Every thread that starts can thus stall another.

| Change | Before | After |
|---|---|---|
| No new worker for a cache miss or a stall under 10 ms (8 workers) | 0.47 / 2.98 / 4.67 (0.7) | 0.41 / 1.15 / 2.75 (0.0) |
| Polling for 300 µs before a sleep | 0.66 / 1.46 / 3.29 (0.0) | 0.30 / 1.00 / 3.01 (0.0), for 3.5 more cores in the cluster |
| `sched_yield` in that loop | 0.49 / 4.22 / 6.33 (0.4) | 0.47 / 2.98 / 4.67 (0.7) |
| The writer polls too | Write p50 1.65 (0.1) | 1.41 (0.0) |
| Workers 75 to 88% busy, not 60 to 75% | 0.31 / 1.29 / 4.16 (0.2), 11.0 cores | 0.30 / 1.00 / 3.01 (0.0), 8.9 cores |
| 200 µs between overlapping read rounds | 9.6 cores | 8.9 cores, the same latency |
| 1 ms instead, with TLS and spread clients; we chose 500 µs | 0.59 / 5.18 / 9.09 (2.0) | 0.53 / 3.97 / 7.55 (1.7) |

One poller at a time, inline writes of queued peer messages, the lock-free event, the queue of held requests, the limit
on concurrent handshakes and larger `mprotect` steps followed from profiles or stack samples. Their own gains are not measured.

## Three cores: priority for peers removed all batching

The leader answered each peer message at once and alone, which took 45% of its time. Now the answers to all received
messages share a write, and the sockets are polled less often the longer the queue is.

| Three cores for each node, clients spread | Rated load | Requests/s at saturation |
|---|---|---|
| 0.3.0 | 1.38 / 3.90 / 6.91 | 156,000 |
| Each message alone | 0.82 / 18.4 / 33.3 | 153,000 |
| **Shared writes and a growing poll interval** | 0.89 / 4.80 / 9.86 | 229,000 |
| The same without [quorum reads](quorum-reads.md) | 1.20 / 5.57 / 11.7 | 208,000 |

## What gained nothing

- **Four write batches in flight** instead of two: write p99 4.35 (0.4) against 4.42 (0.6).
- **Loading the whole database into each voter's cache** (e1dfa83). Over 30 s with a leader kill on 0.6 GB, the p99 was
  4.7 / 10.1 with it and 3.5 / 8.3 without. A miss that the kernel's cache serves is cheap; touching new memory is not.
- **Pre-execution on its own goroutine** when data exceeds the cache: 9,900 writes/s against 10,600 on a worker.
- **On a busy host, a smaller heap** (`GOGC=15`): 7.8 / 15.0 (4.2) against 7.7 / 14.2 (3.9).

## What limits it now

The leader needs about 95 µs of CPU time for a request, so six workers cannot carry the rated load. System calls are
46%, half of which is the write of the answer, which on one machine includes waking the generator. SQLite is 14%.

With TLS and spread clients the five nodes use 20 cores, against 16 in 0.3.0. The median falls to a third or a half, but
**the p99 is often worse**: 3 to 44 ms for reads in runs that stole under two cores, against 5.2 for 0.3.0. Workers
stall for 4 to 10 ms, often on several nodes at once. Most samples found the thread runnable, and the rest waiting for
`mprotect` or `Store.mutex`. A scheduler trace showed 14 run-queue waits over 3 ms in a second. The stalls come in phases: one run had a p99 of 0.9 ms for three
seconds, and then 26 to 47 ms for twelve. They also occur without TLS, without polling and without Go's preemption signals.

The best guess is the first touch of memory that the host has yet to provide. The cache's index of about 480 MB counts
as live heap, so the heap grows to 2.1 GB before its first collection under load. With `GOGC=37` the read p99 was 15.7 in
two runs of 15 s, against 37.4 and 37.9. With `GOGC=10` one run had no long stall, but a steady p99 of 3.7, probably from the
collections. We changed nothing, because the cost for the main job is not measured. Next: move the index off the heap,
allocate less for each request, and fault the rest in ahead of its use.

A successor's readers and statements are still opened on demand, and a first Parse still joins a read round.
