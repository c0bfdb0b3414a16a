# A peak of three times the rated load

Status: current

Pairs are read / write, in milliseconds. Five nodes and the generator share 32 cores, with 204,000 requests/s over 2,000
spread connections, 0.4 GB, no churn, and at most 0.3 stolen cores. Runs last 12 s after a warm-up of 10 s.

## Problem

The nodes used 130 µs of processor time for each request, against 61 with all clients on the leader, and the p99 was about 300 ms under churn.
We expected to find that a follower's read sends too many messages. **That guess was wrong.**

## The count

| System calls of one follower, each second | Needed | Measured |
|---|---|---|
| 41,000 requests, one receive and one send each | 82,000 | |
| 2,000 read batches of its own, and its answers to the others' | About 16,000 | |
| 1,300 syncs with their appends, and 4,700 forwarded writes that share sends | About 10,000 | |
| All but the next two | 108,000, or 2.6 for each request | 147,000 to 159,000 |
| `epoll_pwait` | | 60,000 to 180,000 |
| `sched_yield` | | **500,000**; 125,000 on one of the four |

| Share of a follower's time | % |
|---|---|
| Polling and yielding between tasks | 31 |
| The PostgreSQL protocol and its two socket calls | 25 |
| SQLite | 15 |
| Peers' messages, forwarding and confirmation | 13 |
| Applying, checkpoints and syncs | 11 |

Polling was meant to pause under contention, which it detects by long yields. But five polling processes yield to each other and return
within microseconds, 85,000 times a second each. Threads with work, such as the generator's, queued behind all of them.

## Options

Each has two alternating runs. The first three rows were one series, and the last two another.

| Variant | p99 | Cores: leader; follower; machine |
|---|---|---|
| Polling | 61 / 69; 91 / 96 | 6.0–6.4; 4.3; 29 |
| Never polling | 22 / 28; 10 / 14 | 5.8–6.1; 3.6–3.7; 25 |
| The same, with at most six workers | 14 / 19; 9.9 / 14 | 5.4; 3.6; 24 |
| Polling | 34 / 41; 53 / 59 | 6.1; 4.3; 29 |
| **Polling only while 17% of the processors are idle** | 15 / 22; 11 / 16 | 5.9–6.0; 3.6–3.7; 25 |

At the rated load, polling halves the read p50 ([request path](request-path.md#the-first-version-was-slower-than-030)), so it stays there. Polling itself takes a sixth of
the machine, so it resumed only at 37% idle. That gap [was too wide](spread-clients.md), and the limits are now 10% and 22%. With spread clients at the rated load, one run each gave 0.57 / 2.6 with the rule and 0.66 / 3.1 without.
Under churn on 1.1 GB, two runs each gave 0.71–0.93 / 5.6–6.0 with it and 0.65–1.2 / 4.9–6.2 without.

## What limits it now

The nodes use 101 µs for each request, and **the target of 5 / 10 is still missed**, even without churn. The generator's 11 sleeping
threads are themselves 4 to 7 ms late at p99, with seven processors idle, so threads wait in the kernel's run queues. The next steps are
fewer and busier threads in both programs, and a run with the clients on another machine.

A run of 12 s directly after a start is a different problem: the leader's writer then misses pages, and writes wait 13 ms for it at the median.

## At the standard size, under churn

On 2 GB and a quiet host, runs of 36 s with two replacements hold the rate, on 27 of 32 cores. The p99 is 35 / 54, and 143 / 164 with 0.5 stolen cores.

- A follower takes 100 µs for a request: 23% in SQLite and the store, 20% in the client's two socket calls, 11% in the pool, 8% in checkpoints, 7% for peers and 5% in applying. No part is large enough to halve it.
- The generator takes 33 µs of a request in the kernel, and 5% of the leader's time was contention on the mutex of epoll.
- The writer needs 29 µs for each write on this data, so it is at least 70% busy. With its preemptions on a full machine, that is the queue of the writes.

We tried to save wakeups: on a full host, an idle worker slept for 50 µs without watching the sockets. That freed about one core, and gave 43 / 89 and 48 / 105. It was three lines, and is not committed.

## Smaller pools on a full host

A trace at 180,000 requests/s showed 36 workers on a machine that had about 24 cores for them. A worker that waits for a processor counts as busy, so contention grew the pools, and the generator's threads queued behind them.
Variants switched every 2.1 s within one run of 26 s, without churn or stolen cores:

| Variant | Workers: leader; follower | p50 | p90 | p99 | The generator's delay, p99 |
|---|---|---|---|---|---|
| Grow at 88% busy, or after a backlog of 2 ms | 9.6; 6.7 | 3.5 / 11 | 12 / 22 | 22 / 32 | 11 |
| **Grow at 99%, or after 30 ms** | 6.0; 4.2 | 2.4 / 8.7 | 6.9 / 15 | 16 / 24 | 6.4 |
| The same with polling | 6.5; 4.6 | 2.2 / 7.4 | 5.9 / 17 | 19 / 35 | 9.7 |
| With polling, and the leader asks two voters for its reads | 6.1; 4.4 | 2.2 / 8.7 | 8.7 / 19 | 70 / 86 | 59 |

The second row now applies while under 10% of the processors are idle. A fixed limit of 6 and 3 workers had given 16 / 24 against 39 / 51 at 160,000 requests/s with TLS, but a fixed number suits one machine.

**What stands in the way of 5 / 10 is processor time.** At 204,000 requests/s the nodes need 24 cores, or 117 µs a request, and the generator most of the other 8. The rated load meets its target only while threads poll, which needs a tenth of the
machine idle, so the two programs would have to save about a fifth. No function of a node has over 3% of its profile, apart from the kernel's context switches. A request's two socket calls take 15 µs and its SQL 19 µs. The writer is not the limit: 19 µs a write at the median.

The next steps are clients on another machine, which returns a sixth of this one, and less work for each write on the writer.

Release 0.6.0 (348841a7) held 204,000 requests/s on 2 GB under churn, in one run of 36 s with 0.3 stolen cores. The p50 was 4.2 / 13 and the p99 25 / 45, so **the target is missed**. The generator alone was 6.5 ms late at p99.
