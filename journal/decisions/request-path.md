# One pool of workers for clients and peers

Status: current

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
chose sharing for the p99. The two designs were not compared beside a long report.

Sharing first cost a quarter of the peak reads. We suspected cache misses, as each connection moves between processors,
and believed the queue's lock to be 3% of the profile. A kernel profile showed 16%. Runs of 2 s on quiet hosts:

| Queue | Reads/s |
|---|---|
| 0.3.0 | 458,000 to 483,000 |
| One queue with a lock | 339,000 to 374,000 |
| **One queue, from which workers take without a lock** | 431,000; 481,000 |
| The same with 24 workers instead of 20 | 437,000 |
| A home queue for each connection, with stealing: 5, 20 and 24 queues | 437,000; 446,000; 481,000 |

So affinity gains nothing. That experiment lacked the handling of workers that leave, and was not committed.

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

## Attributing slow requests

A throwaway build logged every slow task, yield, socket call, sync and collection in all six processes, and every read
over 1 ms and write over 4 ms. A script gave each request the first cause that overlapped it. In order of size:

| Cause | Change | Its own gain, in read p99 / write p99 |
|---|---|---|
| Huge page faults | [Populate in the background](first-touch.md) | See there |
| The generator's wakeups and collections | [It polls](generator-pacing.md#polling-without-preemption) | 0.81 / 3.0–3.3 to 0.50–0.52 / 1.95. This is the instrument, not the product |
| Go preempts a goroutine after 10 ms. A worker stopped within a task, and often continued on a thread that had to wake | A polling loop renews its time slice between tasks, with `runtime.goyield` | 1.2–2.1 / 3.2–5.1 (0.3–0.8) to 0.90 / 2.9–3.1 (0.0). The stolen time rose in both runs without it, so part of the gain may be the host |
| Each read allocated 16 bytes to wait, and so had to assist every collection | A task reuses that element | With a collection forced each second: 3.3–6.9 / 6.1–10.4 to 1.1–1.8 / 3.1–3.6 |
| A lock's owner lost its processor, and the waiters slept | They poll for 1 ms | With TLS, three runs: 1.14–1.57 / 3.1–3.3 to 0.92–1.61 / 2.7–3.2, which is barely above the noise |
| Other programs on the machine: a yield gives them a whole time slice | Polling pauses once yields lose a fifth of the time | Beside 12 busy loops: 7.5 / 13.8 to 2.3 / 6.5, where 0.3.0 has 4.0 / 6.0. Everything on 8 cores at 20,000/s: 53 / 63 to 2.4 / 4.1 |

The pause has a cost once the machine is saturated. Beside 32 busy loops the cluster served 53,000 requests/s with it,
62,000 without, and 0.3.0 43,000. On 8 cores those were 59,000, 69,000 and 61,000.

Checking a password's verifier allocated for each request, and a `statement_timeout` made each request give up its
worker. Both are fixed without a measurement. `crypto/tls` still allocates for each read.

These gained nothing above the noise, in two or three runs each: delayed TCP acknowledgements on peer connections, a
100 µs kernel time slice, 150 µs between read rounds, a polling log writer, and for collections fewer slots in Go's
scheduler or no stack shrinking. Two gained a little and were left out. `SCHED_BATCH` took the write p99 with TLS from 3.1 to 2.6 ms, but a
thread with it can preempt no other program. Workers that are 63 to 76% busy took 0.08 ms off the read p99, for 1.6 cores.

## What limits it now

Without a fault, on a quiet host, the p99 is 0.5 / 2.1 ms, and 1.1 / 2.7 with TLS and spread clients. The prototype without
a database has 0.3 / 1.4. On 2 GB under churn it is 1.25 / 6.1, and 0.7 / 4.0 while no voter is missing.
The [leader changes](leader-change.md) set the p99.9. About one second in each replacement has a write p99 of 10 to 20 ms
while reads are fast. We suspect the shared disk, when files are deleted, but have not attributed it.

With over half a core stolen, the slow requests overlap socket calls and syncs that take milliseconds. We infer that
the host runs the woken virtual processor in place of the waker.

At saturation a read takes the leader 41 µs: 12 for its two socket calls, and 5 in SQLite. The generator takes 14 more, and
the machine is 88% busy.
