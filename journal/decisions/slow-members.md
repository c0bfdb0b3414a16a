# Moving work away from slow members

Status: current

Pairs are read / write, in milliseconds. [Diagnosis](../../docs/diagnosis.md#slow-members) has the rules as built.

## Problem

On five machines, release 0.5.0 did not hold the rated load while one follower lost 4.6 of its 8 cores to its host. The
other servers were half idle. With 30 ms more round trip on the leader, closed-loop writes fell to 23 to 31%, and after
5 of 5 failovers a voter 60 ms away led. Only a slow disk ever moved the leadership, and nothing moved clients.

## Where the policy runs

The plan put it in `node/health`. It is in `consensus/placement` instead, inside the replica like the escrow, so the
simulator runs the messages, their encoding and the policy unchanged. `node/health` has only the sensors and the reports.

## What to measure

| Option | Judgment |
|---|---|
| Compare the latencies that clients see on each node | Not built. A node without clients has none, so a candidate or a node that has shed cannot be judged |
| Probes on the control connection | Not built. They would miss the backlog of appends on a thin link |
| **Probes on the bulk connection, ten a second for each pair** | Built. They also see a leader's own bulk load, which needed a rule below |
| Their mean | Not built. 2% of 100 ms is 2 ms, below any usable threshold, although the p99 is 100 ms |
| **Their minimum, median, and root mean square above the median** | Distance, lasting queues and the tail, separately |
| **TCP's count of lost segments** | Added after a failure, below |
| **A task that waits in the clients' queue** | Peers' tasks have priority, so probes do not see that queue |

Jitter belongs to a link, and a verdict to a member. A member is charged the mean of its links minus the mean of the
others' links. The mean alone gives a ratio of only 2 between the faulty member and the others among three voters.

## A leader always looks worse than its followers

It has the load. Without a correction, an overload would pass the leadership around. The estimate for a candidate
therefore includes whatever the leader's load explains: its queues if it uses 80% of its processors or writes 4 MiB/s of
log, and its wait for the disk, scaled by a probe that runs the same writes on each voter. What remains is caught by the
outcome: if the successor is slow at once, the next transfer needs four times as long. In the simulator, a load that makes
any leader slow causes at most 3 transfers in 4 minutes.

The disk keeps one privilege: its probes are a controlled comparison, so they need no 3 s of confirmation.

## Asking clients to leave

A drain asks on every response. A slow node cannot: a pool with one address would do a handshake for each request, and
HikariCP would never pass a validation. Asking each connection once is not enough either, because a fifth of the new ones
return. The node asks in rounds, 0.25 s to 16 s apart, which cover only connections that had run a statement before. A
client that stays reconnects 9 times in the first minute.

The leader decides who sheds. If each member decided, two tables of slightly different age could exceed the minority.

## What failed

| Found by | Fault | Change |
|---|---|---|
| Simulator | A few losses all hit one link, and its healthy end shed too | A link counts only against the end that was not less suspect before |
| Simulator | The backoff counted former leaders, and two voters took turns: 6 transfers in 4 minutes | It counts transfers |
| Simulator, 2 of 400 seeds | The *worst* voter won the failover. Ranks are 4.5 ms apart, so on a long round trip all probe at once, and the lowest node ID wins | A clearly worse voter waits two round trips |
| The same seeds | That winner stayed for 12 s, because it took a recent transfer for its own predecessor's | Only the transfer that began the term counts |
| Reading those traces | A leader with 43 ms stayed beside a voter with 23 ms, since the ratio was under 2 | A third is enough where the minimum round trips explain it. 1,000 seeds then kept 4/3 of the best commit time, plus 5 ms |
| Five machines | Two transfers during a bulk load by one client. Its appends probably queued the probes; stolen time is the other candidate | The rule for 4 MiB/s |
| Five machines | A leader with 2% loss was not detected in 25 s, while the write p99 was 93 to 164. Its connections are busy, so TCP repairs a loss within a round trip; clients' connections wait 200 ms | The loss rate from `TCP_INFO`, at 200 ms for each loss |
| A model-written review, in the simulator | A preferred or central voter that failed every 10 s got the leadership back each time: 23 terms in 2 minutes | The others remember its failures as leader by node ID: at most 8. Counting every restart would have suspended all voters under churn |
| The same | A load that slows any leader's disk, and so its probe, gave 218 terms in 4 minutes | After two futile transfers the disk loses its privilege: 2 terms |
| The same | A shared cause that set in after 8 s gave 22 terms in 10 minutes | Any transfer from the third on doubles the wait: 9 |
| Three processes | A shedding member took its clients back when a voter died, because the minority shrank | The limit counts slots |

We expected sparse probes to see loss as clients do. That holds between followers, but not on the one node that matters most.

## Confirming a lasting queue sooner

A stopped leader took 6 s at the rated load: about 1 s to fill the window, 3 s of confirmation, and then the move of its clients. The confirmation exists because one pause stays in the window
for 2 s. A queue that three quarters of the window's intervals have seen is no single pause, so it now counts double, like a minimum round trip. In the simulator, work leaves a member with a queue of 30 ms
within 2.8 s, and a queue of 0.8 s moves nothing.

The sensor also slept for a fixed 20 ms. A process that runs for 5 of each 20 ms wakes when it may run, and so took every later sample at such a moment. The delay is now random.

## Measurements

Five servers and two clients with 8 cores each, 1.9 GB, clients spread, a round trip of 2 to 5 ms through a user-space
tunnel. **The hosts withheld 1 to 3.6 cores from three or four of the five servers**, and changed within seconds, so the
latencies without a fault already vary fivefold. All are single runs; every answer and audit passed.

| Fault, at the rated load | Time until the transfer or the first request to leave |
|---|---|
| The leader sends 20 ms late | 2.7 s |
| A follower sends 20 ms late | 2.9 s |
| The leader loses 2% | 3.4 s |
| 24 busy loops on the leader's 8 cores | **7.3 s** |

At a quarter of the rated load, with the health messages off and on, in consecutive runs. Each figure is the median of
nine seconds' percentiles: from 5 s after the onset, and in parentheses before it.

| Fault | p50, off | p50, on | p99, off | p99, on |
|---|---|---|---|---|
| The leader sends 20 ms late | 36 / 63 (6.5 / 12) | 11 / 21 (4.9 / 7.9) | 67 / 97 (79 / 72) | 50 / 67 (14 / 17) |
| A follower sends 20 ms late | 11 / 18 (5.9 / 9.9) | 7.4 / 12 (7.0 / 11) | 65 / 72 (16 / 20) | 26 / 32 (18 / 26) |
| The leader loses 2% | 6.9 / 13 (5.7 / 9.9) | 7.5 / 11 (7.8 / 12) | 110 / 103 (47 / 52) | 55 / 54 (24 / 31) |
| Busy loops on the leader | 9.1 / 15 (11 / 16) | 11 / 29 (16 / 25) | 127 / 109 (85 / 83) | 47 / 74 (51 / 65) |

Only the second row shows the target of 1.5 times the p99. In the first and third, the fault hit the only server without
stolen time, so its successor was slow too, and two members already shed. In the last, nothing moved: no other voter was clearly better.

Five processes on five cores of one machine give a cleaner comparison, at 5,000 requests/s over 500 spread connections, with data on
tmpfs. The generator leaves a node only when it is asked. Each figure is the median of the seconds' p99s from 5 to 13 s after the onset, and
in parentheses before it. They are single runs on a busy host; the last four runs of 0.5.0 had 2.5 to 8.6 of its 32 cores stolen, and the others at most 1.4.

| Fault | 0.5.0 | Now |
|---|---|---|
| Connections to the leader are delayed by 20 ms | 57 / 65 (7.9 / 12) | 3.4 / 7.3 (5.8 / 8.3) |
| Those to a follower | 55 / 24 (3.5 / 5.8) | 2.7 / 4.2 (7.7 / 11) |
| 2% of the packets to the leader are lost | 245 / 229 (6.0 / 7.8) | 4.2 / 4.6 (4.0 / 5.7) |
| Of those to a follower | 123 / 38 (41 / 49) | 7.1 / 10 (5.8 / 7.7) |
| The leader is stopped for 15 of each 20 ms | 29 / 43 (3.0 / 4.7) | 4.1 / 7.0 (4.8 / 10) |
| A follower is | 20 / 27 (4.0 / 5.8) | 4.0 / 5.0 (5.5 / 11) |

Each run recovered within 4 or 5 s, without a failed request, and with one election if the leader had the fault.

On one machine with network namespaces and a light load, closed-loop writes return to 101% after 30 ms on the leader, and
to 96% after its bandwidth falls to 2 Mbit/s. No failover of five left a far leader. The falling bandwidth
caused a transfer at 16 ms of delay. When that node was made leader again, the failure detector replaced it first.

Repeated on c1660bc3 and on d7d341f5, writes returned to 100 to 101% in those two tests, and again no failover of five left a far leader.

## What remains

1. At the rated load, delay, loss and stops meet the ratio within 5 s; the next section has the runs. A stopped leader needs all five, down from 6, and a stopped follower 4, down from 5; each is one run, and the lasting queue and the random delay were measured together. A delayed follower took 3 s before those changes. A throwaway script routed the node's address through a delaying TUN device, dropped packets with `nft`, and sent SIGSTOP and SIGCONT. `quorate bench` has no such faults of its own.
2. A shortage of processors is detected late: Linux favours a thread that has slept, and the probes are such threads.
3. A follower whose disk only reads slowly is noticed through its applier's misses alone. The time of readers' misses includes backups and snapshots, so we left it out.
4. A pool returns only as its connections expire, and the Go client ignores `client_share`.
5. The simulator's seeds run without health messages, apart from one test, so that the recorded seeds keep their schedules.
6. **A saturated leader on a slower machine can stay.** At the full size (8a5ffc26), a leader resigned for a stalled disk, and the machine with the most stolen time, about one core, took over. Beside a replacement and an expiry of 5,000 rows a second it served
   41,000 to 49,000 of the 68,000 requests a second, and 297,000 timed out. It transferred the leadership after 47 s, and the load held again 10 s later. No answer was wrong. The probable cause is the rule that a leader at 80% of its processors or 4 MiB/s of log
   takes its queues along; the figures of those seconds were not kept. Counting stolen time against a leader is the design to try. It needs a test that a general overload still moves nothing.

## At the rated load

One node was made slow on a quiet 32-core host, with 2 GB, spread clients and `--driver-timeout 1s`, without churn. Each row is one run of a development build with no failed request, and each p99 the median of its seconds.

| Fault | p99 before | From 5 s after the onset | Slow seconds |
|---|---|---|---|
| Packets to the leader take 20 ms | 1.0 / 4.2 | 1.1 / 3.3 | 4 |
| 2% of the packets to the leader are lost | 1.1 / 5.6 | 1.0 / 3.2 | 4 |
| 2% of those to a follower | 1.1 / 4.2 | 1.1 / 3.1 | 4 |
| The leader is stopped for 15 of each 20 ms | 1.0 / 3.9 | 0.9 / 2.9 | 5 |
| A follower is | 1.0 / 4.9 | 1.1 / 4.0 | 4 |
