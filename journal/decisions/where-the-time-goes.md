# Where the main job's time goes

Status: current

Pairs are read / write, in milliseconds. Stages come from the nodes' [histograms](../../docs/diagnosis.md#stages-of-a-request), which
release 0.5.0 lacks, so it has only totals. Unless stated, no request failed and every audit passed.

## Questions for separate machines

1. Does the rated load hold at 26 GB, and how far is it from the floor? It needs five servers and two clients: one client cannot send it.
2. Does work leave a machine that is slow in a real network? [Slow members](slow-members.md) has the answer.

## Full size, release 0.6.0

One run of d8fe4dc1: five servers of 8 cores and four clients of 4, 26.2 GB, clients spread, default settings, and 600 s with 17 consecutive wipes, 9 of them of the leader. Of eleven machines, we took the five that
wrote 12 GB fastest, in 8 to 12 s against up to 23. **The rated load held**: none of 40.8 million requests failed, and every audit passed. One election beyond the nine was a handover for a leader's jitter.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| The limit: the floor for 15 s before it, on four clients | 4.1–4.9 / 5.8–6.5 | 25–26 / 30–32 | 43–44 / 48 |
| The same afterwards; one client then lost 1.9 cores | 4.2–12 / 5.8–14 | 23–65 / 28–70 | 35–84 / 41–92 |
| **The rated load**, on three clients | 5.8–6.0 / 10 | **24 / 38** | 44 / 63–64 |
| On the fourth, whose host withheld 0.8 of its cores | 7.7 / 13 | 58 / 69 | 152 / 164 |
| Its 25 s with all voters, on the three | | 20–21 / 25 | |

The median of the floor's eight p99s is 26 / 31, so the median client took **0.9 / 1.2 times the limit**, and the fourth 2.3 / 2.2. The floor is short and noisy: other machines had 15 / 17 an hour earlier, which would give 1.6 / 2.2.

| Stage | Leader: p50 | p99 | Followers: p50 | p99 | Best and worst follower's p99 |
|---|---|---|---|---|---|
| Queue | 0.11 | 2.6 | 0.06 | 2.3 | 1.6; 3.1 |
| Read: confirmation | 3.4 | 11 | 3.8 | 18 | 13; 21 |
| Read: execution | 0.02 | 0.73 | 0.03 | 0.99 | 0.66; 1.5 |
| Write: forwarding, with the next two | | | 9.4 | 36 | 30; 42 |
| Write: until sealed | 1.4 | 12 | | | |
| Write: commit | 4.1 | 12 | | | |
| Log sync | 0.33 | 2.1 | 0.33 | 2.6 | 1.9; 3.7 |
| Page miss, 9,000 and 12,000 a second on each node | 0.01 | 0.84 | 0.01 | 0.70 | 0.52; 0.90 |

| Cores of 8 | The node | The tunnel and the rest | Stolen | Idle |
|---|---|---|---|---|
| Each server | 3.5 to 3.8 | 1.5 to 1.6 | 0.0 to 0.1 | 2.5 to 2.8 |

| Phase of a wipe, s | Limit | Half | 90% | The last |
|---|---|---|---|---|
| First pass | 19: 14.9 GB of records at the 782 MB/s that four senders delivered | 26.8 | 31.9 | 34.6 |
| **From the start of the process until it votes** | | **30.2** | **35.8** | **38.2** |

**Requests wait for the network:** a typical read is two trips through the tunnel and 0.03 ms of SQL, and a typical write three, with 0.3 ms of sync and 1.4 ms at the writer. The four worst periods of 10 s, with a write p99 of
53 to 75 ms, each ended within 20 s of a leader's kill, when its successor had a cold writer and the others served the transfer. The slowest client was slow by its own host.

During a transfer, a receiver computed on 2.6 to 3.5 cores and waited for its disk on 0.8 to 1.3; that disk was 53 to 64% busy. **The last wipe was last for its disk**, which took 500 to 900 MB/s for 12 s, and then 190 to 360 while 88 to 99% busy.
The pacer limited the rate for 0.1 to 15 s of a transfer, and for 2 s of that one. The load took 217 s.

On hosts that withhold cores, [the load does not hold](replacement.md#full-size-with-the-final-pacer).

## Full size, on machines where the floor holds

Five servers of 8 cores and four clients of 4, 25.8 GB, clients spread, default settings, and 600 s with 17 consecutive wipes, 12 of them of the leader. One run of 091aad1d with
[delayed acknowledgements](spread-clients.md#packets). Before the load, the floor showed one client with 1.9 stolen cores of 4, and we exchanged that machine. **The rated load held**: no request failed, every audit passed,
and there were exactly 12 elections. Ranges cover the four clients.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| The limit: the floor for 15 s, directly before | 7.0–8.0 / 10–11 | 20–26 / 24–29 | 34–41 / 37–44 |
| The same directly afterwards | 4.7–5.4 / 6.8–7.4 | 11–48 / 14–51 | 21–70 / 22–71 |
| **The rated load** | 7.4–7.7 / 13–14 | 24–33 / 42–50 | 42–91 / 74–104 |
| Its 57 s with all voters, on one client | | 18 / 23 | |

The median of the floor's eight p99s is 21 / 24, so the job took 1.2 / 1.8 times the limit. Against the floor's best client it took 2.1 / 2.9 times. The floor has no churn.

| Stage | Leader: p50 | p99 | Followers: p50 | p99 | Best and worst follower's p99 |
|---|---|---|---|---|---|
| Queue | 0.12 | 4.0 | 0.07 | 3.5 | 1.6; 5.9 |
| Read: confirmation | 4.4 | 13 | 5.0 | 18 | 13; 24 |
| Read: execution | 0.02 | 0.87 | 0.03 | 1.3 | 0.69; 2.0 |
| Write: forwarding, with the next two | | | 12 | 42 | 34; 44 |
| Write: until sealed | 2.0 | 16 | | | |
| Write: commit | 5.4 | 16 | | | |
| Log sync | 0.36 | 2.8 | 0.40 | 4.3 | 2.5; 5.7 |
| Page miss, 10,000 and 12,500 a second on each node | 0.01 | 1.0 | 0.01 | 0.91 | 0.51; 1.2 |

| Cores of 8 | The node | The tunnel and the rest | Stolen | Idle |
|---|---|---|---|---|
| Each server | 3.4 to 3.7 | 1.5 | 0.1 to 0.3 | 2.5 to 2.6 |

| A wipe, from the start of the process until it votes | Half | 90% | The last |
|---|---|---|---|
| s | 28.4 | 32.3 | 33.0 |

**Requests wait for the network:** a typical read is two trips through the tunnel and 0.03 ms of SQL, and a typical write three, with 0.4 ms of sync and 2 ms at the writer. The slowest reads were those of the server
whose host withheld up to 1.6 cores; it shed its clients three times. The slowest writes came mostly within 25 s of a leader's kill, while its successor also served the transfer, and had itself been wiped about two minutes earlier.
They waited up to 16 ms for the writer; we did not separate its page misses from its window. The load took 245 s, the audit of the rows 17 s and that of the replicas 11 s.

## Full size, the first run

Five servers and two clients of 8 cores, 25.7 GB, clients spread, 310 s with two wipes. One run. The network is a user-space tunnel.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| The limit: the floor on these machines, two runs of 20 s, 15 minutes later | 8–10 / 10–13 | 31–41 / 35–44 | 47–61 / 49–65 |
| **The rated load** | 9.6 / 15.4 | 42 / 58 | 91 / 97 |
| With all voters; with one missing | | 38 / 46; 46 / 67 | |
| 0.5.0 | | The load did not hold | |

That is within twice the floor, but the floor itself moves with the stolen time: on other machines an hour earlier it was 21 / 25. A
further 40 s directly after the floor, not audited, had 25–65 / 46–95 in periods of 5 s. The next section has 10 minutes of consecutive replacements.

| Stage | Leader: p50 | p99 | Followers: p50 | p99 | Best and worst follower's p99 |
|---|---|---|---|---|---|
| Queue | 0.12 | 4.0 | 0.10 | 7.4 | 2.1; 9.0 |
| Read: confirmation | 4.9 | 18 | 5.8 | 26 | 19; 31 |
| Read: execution | 0.02 | 0.47 | 0.03 | 1.3 | 0.15; 2.0 |
| Write: forwarding, with the next two | | | 12.9 | 52 | 43; 61 |
| Write: until sealed | 1.4 | 15 | | | |
| Write: commit | 5.8 | 20 | | | |
| Log sync | 0.39 | 3.6 | 0.47 | 6.0 | 3.0; 8.7 |
| Page miss | 0.01 | 0.57 | 0.01 | 1.2 | 0.06; 1.6 |

| Cores of 8 | Busy, with the tunnel | Stolen | Idle |
|---|---|---|---|
| The two that led | 4.6, 5.0 | 0.8, 0.3 | 2.4, 2.4 |
| The others | 3.4 to 3.6 | 0.9 to 1.7 | 2.6 to 3.4 |

**Requests wait for the network.** A typical read is two round trips of about 5 ms and 0.03 ms of SQL; a typical write is three, 0.5 ms of
sync and 1.4 ms at the writer. The slowest are those of the machines with stolen time, in every stage. Little is left for the product here.

The run starts in 9 s, against 12 to 48, and its rows are audited in 38 s, against 4 to 5 minutes. **Comparing the replicas takes
226 s**, because each node hashes every row on one thread, and both clients asked for that. Now only the first does, which is not timed.

## Full size, on starved machines

Seven other machines, 25.8 GB, and eight consecutive wipes, four of them of the leader. One run of 2f5681b0. **The rated load did not hold, and neither did the floor.**
Two servers lost 3.4 and 3.5 cores to their hosts, and the clients 0.9 and 1.3. No answer was wrong, and the audit passed.

| | p50 | p99 | Timed out |
|---|---|---|---|
| The limit: the floor, once before and twice afterwards | 1.6 to 7.3 s | 2 to 14 s | |
| The rated load, on each client | 172 / 197; 295 / 324 | 5.1 s, the timeout | 2.5%; 4.5% |

A third of the periods of 10 s had a read p99 of 18 to 93 ms. In the others a backlog waited for the 2,000 connections, which allow 29 ms a request.

| Stage | Leader: p50 | p99 | Followers: p50 | p99 | Best and worst follower's p99 |
|---|---|---|---|---|---|
| Queue | 0.40 | 15 | 0.23 | 17 | 5.1; 24 |
| Read: confirmation | 11 | 37 | 12 | 50 | 29; 64 |
| Read: execution | 0.02 | 1.3 | 0.03 | 2.9 | 0.9; 10 |
| Write: forwarding, with the next two | | | 36 | 123 | 66; 141 |
| Write: until sealed | 5.5 | 40 | | | |
| Write: commit | 16 | 49 | | | |
| Log sync | 0.58 | 8.0 | 0.80 | 17 | 4.3; 26 |

| Cores of 8 | Busy, with the tunnel | Stolen | Idle |
|---|---|---|---|
| Three servers | 4.4 to 4.8 | 0.5 to 1.4 | 2.1 to 2.9 |
| The other two | 2.7, 2.8 | 3.4, 3.5 | 1.7, 1.8 |

Requests waited for round trips of 11 ms through the tunnel, and the slowest were those of the two starved machines. With one voter always being replaced, the leader and two others had to serve.
A wipe took 48 to 93 s to a voter, with a median of 62. One further change of leader was a transfer away from a starved machine. In another, three followers suspected a live leader; we did not trace why. The row needs machines on which the floor holds.

The load takes 294 s. A first attempt with the default cache failed: 8 GB of dirty pages counted against the free disk, the leader handed over as nearly full, and that ended the import.
Dirty pages have since been limited. The replicas are now compared by their pages on four threads, in 45 s instead of 226, and the rows are audited in 28 s.

## Standard size

[A later entry](standard-tail.md) follows these figures.

One 32-core machine, 2 GB, 90 s with five kills, one of them the leader's, and clients that act like ordinary drivers
(`--driver-timeout 1s`). Three alternating runs of 688692d5 and 0d1d4c15, in the order of their stolen cores.

| | 0.5.0 | 0d1d4c15 |
|---|---|---|
| Stolen cores | 0.0; 0.5; 0.9 | 0.0; 0.0; 1.4 |
| p50 | 0.21–0.25 / 1.2–1.8 | 0.20–0.26 / 1.2–1.8 |
| p99 | 1.4 / 6.1; 2.6 / 12; 4.4 / 12 | **1.9 / 7.7; 1.9 / 8.3; 41 / 60** |
| p99.9 | 178 / 193; 240 / 256; 188 / 199 | 36 / 47; 33 / 47; 195 / 223 |
| Write stall at the leader's kill | 205; 267; 172 | 20; 21; 51 |
| Until its 2,000 connections are replaced | 319; 372; 326 | 185; 168; 326 |
| Longest time with a voter missing, s | 12 to 13 | 3.0; 3.9; 8.2 |

The limit is a p99 of 0.3 / 1.4 ([prototype](generator-pacing.md#the-floor)). The two quiet runs had these stages on the leader, as p50 and p99:

| Queue | Confirmation | Read execution | Until sealed | Commit | Log sync |
|---|---|---|---|---|---|
| 0.02, 0.35 | 0.12, 1.0 | 0.02, 0.10 | 0.3, 3.9–4.4 | 0.85, 3.9–4.3 | 0.35, 1.1 |

**The p99 is worse than in 0.5.0, and the tail beyond it better.** Without churn, on 0.4 GB, the two releases are equal within
the noise: 0.37–0.62 / 2.9–3.0 and 0.41–0.76 / 2.3–3.6 with the same generator, and 0.38–0.52 / 2.4–2.9 without any health work.
Two causes remain:

- Transfers are now several times as fast, and their seconds have a p99 of 3.8–7.4 / 12–18. Syncs are fast meanwhile, but followers wait 2.2 ms for a processor at p99.
- The generator no longer scans the tables at its start, which had warmed the leader's cache. With a warm-up of 5 s the write p99 was 4.0 and 4.5, and with 25 s it was 3.3. Compare releases with one generator.

Two later runs of 48 s on 1.1 GB, after a warm-up of 12 s and with a replacement every 12 s, point to the first. They had 0.71–0.93 / 5.6–6.0 in all,
0.45 / 2.5–2.7 with all voters, and 2.2–2.7 / 10–12 with one missing. **The seconds of a replacement are the next bottleneck.**

One of the three earlier runs had an unplanned second change of leader, and each had one log line about a slow member. We did not keep the
lines. The policy has since stopped counting a learner's delays and the first second of a term.
