# The generator's own delay, and the latency floor

Status: current

## Problem

The target is a read p99 of 1 ms. On a busy host, the generator of 0.3.0 was itself 1.5 to 3.8 ms late at p99.
Its write stall also hid most of the cost of a leader change.

All figures are from a 32-core AMD EPYC virtual machine, at the rated load, against five nodes of 0.3.0 with 100,000
shipments and no churn. Each range covers three or six alternating runs of 6 or 7 s. At most 0.8 cores were stolen, so
**the busy host is not measured**. Times are in milliseconds.

## Pacing

With TLS:

| Generator | Lag p50 | Lag p99 | Read p50 | Read p99 | Read p99.9 | Write p99 | Cores |
|---|---|---|---|---|---|---|---|
| 0.3.0: 11 sleeping threads | 0.05–0.06 | 0.39–0.68 | 0.75–1.01 | 1.7–3.1 | 3.4–8.3 | 3.1–4.9 | 4.0–4.7 |
| **6 sleeping threads** | 0.04–0.05 | 0.23–0.30 | 0.74–0.84 | 1.6–1.8, once 4.1 | 3.1–12 | 3.0–3.4, once 5.6 | 3.3–3.6 |
| 4 sleeping threads | 0.04 | 0.16 | 0.74–0.78 | 1.8 | 8.5–18 | 3.2–3.3 | 2.8–2.9 |
| 6 polling threads | 0.000 | 0.19–0.66 | 0.65–0.80 | 2.3–5.1 | 6.3–21 | 4.7–7.7 | 6 |
| 4 polling threads | 0.000 | 0.23–0.40 | 0.64–0.70 | 2.3–3.0 | 7.9–10 | 4.2–4.9 | 4 |
| 6 polling, on reserved processors | 0.000 | 1.9–2.2 | 0.68 | 3.9–4.2 | 7.5–12 | 7.4 | 5.8 |
| 4 polling, on reserved processors | 0.001 | 2.0–2.6 | 0.71–0.73 | 14–38 | 32–52 | 15–39 | 3.9 |

Without TLS, 0.3.0's generator had a lag p99 of 0.44 to 0.60 and a read p99 of 1.7 to 2.0; six polling threads had
0.22 to 0.50 and 2.4 to 3.1.

I expected polling to win, as it does in the prototype below, and made it the default before measuring. It takes 0.1 ms
off the median and adds a tail of about one kernel time slice.

The first guess was that Linux wakes the receiver of a loopback message on the sender's processor, behind the poller.
Commit 026b49d kept the nodes off the pollers' processors and moved each poller to its own every 10 ms. That was much
worse, and was removed. The remaining guess is Go's preemption every 10 ms: these pollers are not locked to threads, so
they can resume on a thread that is queued behind another poller. The prototype's are locked.

Six sleeping threads halve the lag and free 0.7 cores. The lag was thus smaller but not negligible: a quarter of the read target.

## Polling without preemption

With two changes together, polling wins: each loop renews its time slice before Go preempts it, and calls `sched_yield` after
an empty poll. Against 0.4.0 on a quiet host, two alternating runs of 3 s:

| Generator | Lag p99 | Read p50 | Read p99 | Write p99 | Read p99 with TLS and spread clients |
|---|---|---|---|---|---|
| 6 sleeping threads | 0.27–0.29 | 0.29–0.30 | 0.81 | 3.0–3.3 | 33 in the quiet run |
| 4 sleeping threads with a 100 µs kernel time slice | 0.18–0.19 | 0.30–0.31 | 0.70–0.73 | 2.2–2.4 | 7.7, 43 |
| **4 polling threads** | 0.05 | 0.18–0.19 | 0.50–0.52 | 1.95 | 1.0–1.2 |

It is now the default where processors are spare. It also saves the server about 18 µs for each answer, which woke a
thread of the generator; a client on another machine does not cost that either.

The last column is unexplained. In such runs no step of a node took over 7 ms, and requests left on time. Our guess is that
a sleeping thread, which needs over half a processor with TLS, shares one with a polling worker and reads its answers late.
An application on the same machine as a node could see that too.

## The floor

A prototype has the main job's messages without a database: five processes, 2,000 connections, four loops on the
leader, a quorum round for each batch of reads, and fdatasync on every node. SQL is a busy wait of 10 or 20 µs. It has
no TLS, and its generator polls. Three runs of 3 s, in µs:

| Design | Read p50 | Read p99 | Write p50 | Write p99 | Leader cores |
|---|---|---|---|---|---|
| A goroutine for each connection and peer | 1,380–1,540 | 5,870–6,440 | 1,350–1,470 | 3,480–5,150 | 6.7 |
| Loops that sleep | 220–250 | 480–540 | 980–1,070 | 1,490–1,660 | 4.4 |
| Loops that first poll for 200 µs | 110–150 | 280–380 | 790–940 | 1,270–1,510 | 5.3 |
| The same, reads without a quorum round | 30–40 | 130–150 | 810–860 | 1,280–1,360 | 5.2 |
| The same, with the round, log in tmpfs | 110–140 | 270–340 | 300–390 | 610–740 | 5.1 |
| 0.3.0 without TLS, under polling threads | 620–660 | 2,370–3,140 | 1,630–1,870 | 4,540–5,440 | 7.1–7.5 |

The roofline follows from differences between those medians, not from timestamps at each hop:

| Hop | µs at p50 |
|---|---|
| Client to leader and back | 30, or 15 each way |
| SQL | 10 for a read, 20 for a write (assumed) |
| Quorum round of a read, with the wait for a round to start | 100 |
| Wakeups, if the loops sleep | 100 for a read, 190 for a write |
| Batching and replication of a write | 280 |
| fdatasync, with five nodes on one disk and the wait for earlier batches | 550; one alone takes 150 |
| The sleeping generator: 45 to send, and the rest to notice the answer | 100 |
| **Read; write, as `quorate bench` would see them** | **240; 980** with polling loops, and 340; 1,170 without |

## Disturbance of a fault

A slow request long after a fault need not be caused by it. A disturbance is therefore a chain of requests over 10 ms,
which ends at a gap of 200 ms; later ones are counted separately. On 0.3.0 with TLS, three trials, or six in the last row:

| Fault of the leader | Stall | Its clients | Other clients | Reconnection | Generator's dial lag |
|---|---|---|---|---|---|
| Kill, clients spread | 57–95 | 150–165 | 150–259 | 137–144 | 30–48 |
| SIGTERM, spread | 6–10 | 89–113 | 96–113 | 88–112 | 43–52 |
| Silence, spread | 106–146 | 173–250 | 186–276 | 149–199 | 16–38 |
| The same with `--driver-timeout 1s` | 111–153 | 1,088–1,152 | 1,088–1,152 | 1,094–1,112 | 23–52 |
| Kill, all 2,000 on the leader | 75–113 | 698–1,046 | | 398–508 | 246–319 |

SIGTERM stalls writes for 10 ms, yet delays every node's clients for 100 ms, until 400 connections are replaced. With
the driver timeout, other clients are delayed again when those reconnect. The handshakes cost more than the election.

## Reconnection

The generator ran 32 handshakes at a time, each of which could wait for the election. It restarted them when the leader
changed, and waited up to 500 ms after a failure. Now a handshake delays the next for at most 1 ms on each processor,
only the dials to a silent node are canceled, and the delay starts at 10 ms. Deriving the SCRAM key once cut the
generator's CPU time for a connection from 2.2–2.9 to 1.3–1.5 ms, on two overloaded cores. The rest is mostly TLS.
Session resumption would remove it, but also the server's cost that ordinary drivers cause.

For 2,000 connections this gained little: over two kills, the read p99 was 242 to 262 before and 203 to 262 after. A dial
lag of 300 ms, where the spacing allows 63 for each address tried, suggests that the processors are saturated. That row
thus includes the generator's cost, and needs a generator on another machine. These runs also polled, and moved only 8
connections at a time to the new leader, which is now 32 again.
