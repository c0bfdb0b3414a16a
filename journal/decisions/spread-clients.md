# The tail with clients on all nodes

Status: current

Pairs are read / write, in milliseconds. Five nodes and the generator share 32 cores, with TLS, passwords and 2 GB at the rated load.

## Problem

The p99 was 2.8–3.0 / 5.4–5.9 against a target of 1.5 / 4.5, and 1.2–1.8 / 3.7–4.2 without TLS. Encryption takes under 5% of a node's time, so it could not explain that.

## Method

A throwaway build kept a histogram of every hop: each task's wait and length, each kind of peer message from its `Send` to its decoding, and a read batch's wait, reply, quorum and apply.
It switched between up to eight variants every 1.1 s, by the clock that all processes share. Most hosts withheld 2 to 16 cores. From about 5 on, this load does not hold, and the runs rank nothing.

## Cause

**The workers had stopped polling, and never resumed.** The [rule for a full machine](peak-load.md#options) stopped below 17% idle and resumed at 37%. This load leaves 22% idle with polling and 28%
without, so the first burst decided the rest of the run. TLS only added the few percent that made such a burst likely. On a quiet host, without churn:

| µs, as p50 and p99 | Polling | Not polling |
|---|---|---|
| The generator's delay in sending, p99 | 84 | 672 |
| A follower's request waits for a worker, twice | 10, 544 | 46, 368 |
| It waits for its batch to start | 54, 304 | 136, 544 |
| A read request reaches the leader | 38, 168 | 92, 368 |
| Its reply returns | 31, 152 | 68, 336 |
| The batch is confirmed and applied | 116, 368 | 216, 800 |
| A read executes | 27, 108 | 31, 124 |
| A forwarded write | 1,472, 3,968 | 1,984, 3,968 |

The first column had at most three workers on a follower, which explains its queue. Every hop costs twice as much when a thread has to wake, and the generator's polling threads then lose their processors to the waking ones.

## Options

Each cell is one of two runs of 36 s, in which every variant had 4 s.

| Variant | p50 | p99 |
|---|---|---|
| Never polling | 0.61–0.67 / 2.2 | 2.7 / 4.9; 2.9 / 5.4 |
| The old rule; it polled for 80% and 100% of the time | 0.34 / 1.6 | 2.2 / 5.4; 1.3 / 4.4 |
| **Always polling** | 0.30–0.34 / 1.6 | 1.5 / 7.4; 1.5 / 5.4 |
| The same with at most 3 workers on a follower, instead of 3.5 | 0.30–0.34 / 1.5 | 1.6 / 3.5; 2.0 / 4.4 |
| With at most 2 | 0.6–0.9 / 2.4–2.7 | 5.4 / 11; 8.7 / 14 |
| With 3, and the leader asks two voters instead of four for its own reads | 0.34–0.37 / 1.5 | 1.5 / 4.4; 1.6 / 3.7 |

Polling now stops below 10% idle and resumes at 22%. The write p99 of so short a sample follows the leader's page misses, and ranks nothing.

Polling also helps where the host withholds time, which we had doubted. Switched every second on such a host, the p50 and p90 of reads were 0.50 and 2.7 with the new rule, 0.46 and 1.7 with constant polling,
and 1.5 and 7.4 without any. The host withheld 2.7 cores with polling and 4.1 without, because a processor that sleeps has to be scheduled again.

A secured node also allocated a key twice for each request to find its user, which was its largest source of garbage, and 0.7% of its time. It no longer does. That has no measurement of its own.

## Wrong guesses

- **Too few workers.** We expected one or two on a follower, 88% busy. There were three to five, because a request's two tasks take 25 to 30 µs each on this machine, and peers' messages as much as 40% of the time.
- **The follower's apply in the path of its reads.** It adds 16 µs to the median batch, and 64 µs at p99.
- **BBR's pacing**, which these machines use. On loopback it paces at over 300 Gbit/s, and a trace showed none of its timers.
- **One expensive function.** No function of a node takes over 3% of its time, apart from the kernel's context switches.

## Packets

A consensus connection carries messages one way, so the receiver's kernel acknowledged each with a packet of its own: 320,000 of 880,000 packets in a local run with spread clients. The receiver now asks for
delayed acknowledgements after every 64 reads. Linux still answers every second small segment, so that saves 19% of all packets.

Five servers and four clients on a user-space tunnel, 0.1 GB at the rated load, one run of 12 s each, in this order:

| Variant | p50 | p99, lowest and highest client |
|---|---|---|
| Neither; the leader's host withheld 1.4 cores | 7.6–9.0 / 13–15 | 27–29 / 45 |
| **Delayed acknowledgements** | 5.6–6.4 / 9.3–10.1 | 16–19 / 20–23 |
| Reno instead of BBR between peers | 6.5–7.6 / 11.1–12.2 | 15–20 / 21–25 |
| Both, and no polling | 5.8–6.6 / 9.6–10.4 | 15–16 / 19–20 |
| Both | 6.0–6.1 / 9.9–10.1 | 18–19 / 22–23 |

The third and last rows differ only in the acknowledgements: 13% of the median, and nothing at p99. We had feared that BBR's window of four packets, for 200 ms in every 10 s, sets the p99; Reno gained nothing, and is not
committed. On five shared local cores the median was higher with the change in five of six pairs, by 0.03 to 0.2 ms, while other programs' load varied more than that.

## Result, and what remains

Two runs of 108 s of the final build, each with six replacements and one killed leader, started on kept data with empty caches:

| Stolen cores | p50 | p99 | With all voters | While a follower is replaced | While any voter is missing |
|---|---|---|---|---|---|
| 0.0 | 0.28 / 1.5 | 1.57 / **62** | 1.2 / 5.1 | 1.8 / 12 | 2.4 / 85 |
| 0.4 | 0.30 / 1.7 | 2.4 / 9.1 | 1.5 / 6.7 | 3.3 / 9.9 | 4.8 / 13 |

**Reads have improved from 2.8–3.0, and writes are worse than the earlier 5.4–5.9.** In the quiet run, over a second's worth of writes took 60 to 120 ms while the leader was replaced, and reads did not. So they waited for the new
leader's writer or for the disk, which the five nodes kept 90% busy. The stages were not kept, and we do not know whether a change since the earlier runs of 54 s causes it. The candidates are the new pacing of transfers and of the replay, the smaller pools,
the delayed acknowledgements, and polling that takes the processors of the threads that sync.

Before that, three benchmark hosts and five borrowed machines in turn withheld 2 to 16 cores. One run of 216 s with 3.4 stolen cores answered every request correctly, through twelve replacements. It fell up to
2.4 s behind in its first 80 s, and its last twelve periods of 10 s had a p99 of 1.7–5.2 / 5.3–17. Without TLS or churn, on a quiet host, six runs had a median second of 1.0–1.1 / 3.9–5.6, against 1.2–1.8 / 3.7–4.2 before.

1. Find the cause of those writes: run `quorate bench --shipments 5000000 --tls --routing spread --churn --duration 54s` on a quiet host, alternating with ea41e8b8, and keep the table of stages. **Then run the standard job again, which may have the same regression.**
2. Compare the delayed acknowledgements on loopback there. One local run that switched them every 0.5 s showed no difference, with 7.6 stolen cores.
3. Try one more worker for each node (grow at 78% busy). A follower's queue is the largest part of the read p99.
4. The write p99 waits 2.2 to 2.4 ms for the writer, whose own p99 is 0.2 ms a write. Find those pauses; device reads of a cold cache are the first guess.
5. A follower sends and receives about 35,000 peer messages a second for 12,000 reads. If a request also served as the answer to the peer's last request, half of them would go.

## ea41e8b8 against 57d59367

Three alternating runs of each on a quiet 32-core host, with 2 GB and the rated load under churn. No request failed. Pairs are the p99 of reads and writes in ms.

| Case | ea41e8b8 | 57d59367 |
|---|---|---|
| The standard job, 90 s | 1.20 / **95**; 0.81 / 3.7; 0.83 / 4.0 | 0.94 / 4.3; 0.80 / 5.1; 0.81 / 4.1 |
| Interactive transactions, clients spread, 36 s | 4.1 / 16; 4.2 / 18; 3.4 / 14 | 3.7 / 18; 4.5 / 26; 5.8 / 25 with 1.0 stolen cores |

The standard job shows no clear change, but none of the new runs meets 4 ms for writes. Slow writes while a voter is missing also occurred once in the earlier build, without TLS, so they are older than these changes.
The interactive job's write tail is worse in every pairing, and was not bisected.

## Release 0.6.0

The slow writes were [the receiver's write-back](standard-tail.md#writes-of-100-ms-during-a-transfer), which settles the first item above. **The target of 1.5 / 4.5 is still missed.**

| Build, one run | Stolen cores | p99 | p99.9 |
|---|---|---|---|
| A tracing build of the shorter device queue, 54 s | 0.2 | 1.8 / 5.5 | 8.8 / 16 |
| 348841a7, 72 s | 0.1 | 2.2 / 5.8; with all voters 1.5 / 4.6; with one missing 3.9 / 8.1 | 23 / 32 |

The load keeps 25 of 32 cores busy. A stopped node's 400 clients then repeat their TLS and SCRAM handshakes, and every client was delayed for 100 to 275 ms. We take the lack of idle cores to be the cause.
The second run also has the longer polling of 0d0cadad, which was not compared on this load. Items 2 to 5 remain.
