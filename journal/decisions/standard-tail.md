# The slowest requests of the standard job

Status: current

Pairs are read / write, in milliseconds. A *slow* read takes over 1 ms and a slow write over 4, so the target allows 1% of each.

## Problem

Placement, windows and a faster transfer had not moved the p99. Three alternating runs of 216 s, with at most 0.4 stolen cores:

| | 0.5.0 | a4511391 |
|---|---|---|
| p99 | 1.36 / 5.9; 2.88 / 10.1; 1.66 / 6.6 | 1.39 / 5.8; 2.50 / 9.0; 1.87 / 7.3 |
| p99.9 | 55–74 / 63–79 | 34–63 / 39–68 |
| p99 while a voter is missing | 1.8–3.7 / 8–12 | 4.7–6.3 / 14–16 |
| Time to voter, s | 10–13 | 2.1–3.2 |

## Method

A throwaway build wrote to a shared mapping in each process: every slow request, and every task, yield, socket call, lock, round, sync, page miss and
collection above 0.2 to 0.8 ms. A script gave each slow request a phase, and the first cause that overlapped 30% of it.

Most runs were on a shared 32-core host that withheld 0.3 to 14 cores, and changed within seconds. Alternating runs cannot rank anything there.
**So a variant was switched every 200 ms within one run**, by the clock that all processes share. That needs care too: the metrics were
scraped every 2 s, always in the same variant, and that is how we noticed them.

## Causes and changes

| Cause, and how we knew | Change | Its own gain |
|---|---|---|
| Rounds of 3 to 4 ms at each even second. A scrape of `/metrics` kept the only worker of all four followers at once | The handler leaves the pool | About 0.025% of a 30 s run's reads for each scrape, so 0.3% of all. None of those episodes remained |
| 42% of the slow reads overlapped a write to a peer that took over 0.3 ms. The worker held no lock, but nobody else sent the rest of that round | An idle worker shares the writes of a flush | Slow reads 1.08% to 0.37%, of which about 0.45 points are the scrapes |
| 8% overlapped the one worker that may poll, while it had lost its processor | Another takes over after 100 µs | Only together with the row above, with 1.9 stolen cores: 3.8% to 2.5%, scrapes included |
| Block traces showed reads of 4 MiB, each of which delayed every sync by 2 ms. Each node's log scrub read 8 MiB every 2 s | Steps of 128 KiB without read-ahead | Not measured alone. It had kept the disk for 1% of the time. The steps apply to every read of the log; see [their cost](#cold-reads-of-the-log) |
| Every sync was slow for half a second after a replacement. The benchmark deleted a 1.5 GB image on the disk that the nodes share | It deletes 2 MiB at a time. **This is the instrument, not the product**, and both releases get it | About 0.7% of a run's writes |
| The first write to a page of cache buckets replaced the zero page under the store's mutex, and waited for every processor of the process | The buckets are populated in the background | Not measured alone. It was the largest caller of those interrupts |
| A busy new leader's cached reads took over 30 µs, and counted as device reads. That added threads, sessions and pre-execution | `RWF_NOWAIT` decides | Not measured alone |
| One goroutine accepted connections, at 90 µs each: 180 ms for 2,000 | Four do, and a session without TLS starts on a worker | None in the reconnection time, which the generator's dials also bound |

After the first four, a run of 30 s without churn and with 0.3 stolen cores had a p99 of **0.42 / 2.5**. One before them, with 0.9 stolen cores and the shared flush for half of the time, had 0.74 / 4.35.

## Wrong guesses and losing designs

- **The kernel's run queues.** In a trace of 3 s, 99% of all wakeups ran within 0.1 ms. The threads that stalled were running, as the guest saw it.
- **Filling the heap with garbage until its first collection**, so that later allocations find resident pages (commit "memory: add the population of the heap"). In three alternating
  runs on a quiet host, slow reads during transfers rose from 1.1–1.3% to 2.5–3.1%. It took 20 s, so failovers still met new pages, and the collection then fell among the requests.
- **Applying on a follower outside its one worker**, which the applier keeps for a tenth of the time. Switched within a run, slow writes were 0.20% against 0.18%. Not committed.

## Cold reads of the log

A file of 128 MiB that was evicted from the kernel's cache, three times each on a shared virtual disk:

| Steps | MB/s |
|---|---|
| **128 KiB** | 253 to 324 |
| 1 MiB | 406 to 572 |
| 8 MiB, with read-ahead | 1,980 to 2,220 |

A volume with 1 ms of latency would allow about 125 MB/s. The steps stay for all callers. The log is cold only after a reboot or for a consumer that is far behind, and the rated load writes 2 MB of it
a second, so a minute of backlog takes 0.5 to 1 s to read. Applying it takes about 6 s, since that keeps a follower's worker for a tenth of the time. The log of a bulk load applies faster, and its replay would wait for these reads.

## The heap's reserve

In a storm of connections, the largest lock wait was the runtime's pool of stacks, whose owner touches new pages. Stacks return to the heap without a collection, so a node now keeps 96 MiB
of free pages resident by briefly running 1,500 goroutines with large frames. 2,000 connections then took 2,300 page faults instead of 9,800. Three alternating runs of 30 s with two failovers each, on a quiet host:

| The leader's tasks over 0.3 ms, total ms | Without | With |
|---|---|---|
| Computing with page faults, between faults | 39, 131, 113 | 16, 19, 31 |
| Blocked, during the failovers | 766, 1,220, 1,178 | 717, 651, 617 |
| Slow reads between faults, % | 0.88, 0.88, 0.49 | 0.39, 0.63, 0.58 |

It did not shorten the failovers. The largest remaining class was preemption, so checkpoints now yield after every 16 pages. That change has no measurement of its own.

## Result

Three alternating runs of ea41e8b8 had a p99 of 0.84–0.94 / 3.7–4.3, against 1.26–1.47 / 4.7–4.9 for 0.5.0. They include the
[spread transfer](replacement.md), and each release loaded its own data. **Part of the gain over the first table is the instrument's:** 0.5.0 also improved, from 1.4–2.9 / 5.9–10.1. Besides
the slower deletion, the generator now populates its heap and descriptor table, and a refused dial keeps its turn. The host differed too.

## Writes of 100 ms during a transfer

Three runs, each the first on its host, had a write p99 of 62 to 114 ms, all of it while a voter was missing. A throwaway build summed every stage, the throttles and the block device's counters in periods of 100 ms.
The first run on a new host showed it again:

| Half a second | Mean write | Until sealed | Commit | A follower's mean sync | The writer is busy | Device writes, MB/s | Discards |
|---|---|---|---|---|---|---|---|
| A typical one | 1.7 | 0.5 | 1.1 | 0.5 | 34% | 130 | 59 MB/s |
| Five during the first transfer | 69–101 | 16–22 | 53–79 | 12–35 | 27–31% | 320–450 | None |

**The syncs waited behind the receiver's write-back.** The virtual device serves its requests in order, and in those seconds it wrote only about 400 MB/s. We assume that its host was still writing the 8 GB of the load.
The receiver kept 4 MiB in the queue, which took 10 ms. A sync passes that queue two or three times: data, often the inode, and the flush. A write waits for the window's earlier batches and then its own.
The feedback on the rate needs several seconds of samples, which is the whole transfer.

Our other guesses were wrong. No image was being deleted, the file system has no journal, neither throttle was active, and the writer did not wait for pages.

The variants were switched every 200 or 400 ms within one transfer:

| The receiver's queue | Slow device: mean write, five periods each | Its MB/s, with about 100 of other writes | Normal device: slow writes, three runs | Its MB/s |
|---|---|---|---|---|
| Four writes of 1 MiB | 19–67 | 345 | 5.6%; 4.7%; 30% with 3 stolen cores | 431–464 |
| Four of 256 KiB | | | 6.8% | 473 |
| **One of 256 KiB** | 4–8 | 279 | 2.0%; 2.2%; 14% | 351–466 |
| The same, with a pause as long as any step over 2 ms | 3–4 | 249 | 20% in the third | 324 |

One step at a time is what a checkpoint does. On a volume with 1.5 ms of latency it would allow only 170 MB/s, by extrapolation. So it applies only beside clients, for the first 12 s, and not to an import that bypasses the kernel's cache.
The time to voter was 3.7 s against 3.5, in one run each. The pause would halve such a volume's rate again, and is not committed. A window that adapts to the step time was not built: a noisy minimum would hold it at one step in a transfer of any size.

Pausing the deletion of images made no clear difference: 2.4% and 1.4% of the writes during a transfer were slow, against 4.7% and 2.2%, and the first of those two had a collection on the leader.

The trace showed two more faults:

| Fault | Change | Its own gain |
|---|---|---|
| The log's scrub evicted the whole active segment from the kernel's cache. Each append to a further page then read it from the device first | It evicts only the written part | 4,937 device reads on the commit path in a run of 25 s, and then none. No test asserts it, because the kernel may evict a page at any time |
| After each of five failovers, the new leader pre-executed every write for a second. Its first window had the device reads of its whole time as a follower | A window longer than a second counts only by the time of its reads | Not measured alone: the host of that run withheld 12 to 16 cores. With the probes and a starting transfer, 17 to 28% of the writes in a new leader's second half second were slow |

## What stood in the way at ea41e8b8

| Row | Limit | Measured, and why |
|---|---|---|
| Write p99 of 4 | 1.4 | One run of three had 4.3. The seconds with all voters have 2.5–3.0, those of a follower's replacement 4.6–4.7, and the failovers alone use about 0.3% of the writes |
| p99.9 of 25 | The three failovers may delay 216 ms of traffic by more than that | 29–31 for writes. In traced runs a silence took 140 to 200 ms of it, a kill 31 to 179, and a stop 2 to 96. The generator leaves a silent node only after 70 to 80 ms |
| Clients served again in 100 ms | About 40 ms, in which the kernel resets 2,000 sockets | All are replaced after 112–153 ms, and the last delayed request ends after 136–216. The first are served after 10 to 30 ms. The generator completes only 15 dials a millisecond, at 200 µs of CPU each; try it without its limiter, or on another machine. In 2 of 12 traced kills the sockets closed late, and the election waited 25 ms. These runs lacked `--driver-timeout`. A later profile gave about 1 s of processor time for the 2,000 connections, half in each program, so the idle cores bound it. With spread clients and that flag the row is met: 37 ms, and 91 at worst. With all clients on the leader and 2.1 stolen cores, it was 411 |
| TLS with spread clients, 1.5 / 4.5 | | 2.8–3.0 / 5.4–5.9, because [polling had stopped](spread-clients.md) |

On the quiet host, the generator's own late threads are 35 to 60% of the slow reads between faults, and the store's and the replica's locks up to 30%. A collection on the leader delays 0.04 to 0.1% of the reads.

The unplanned election of an earlier run did not recur: the six runs of 216 s each had exactly their three, and no transfer for slowness. Its logs were not kept, so it stays unexplained.

## Release 0.6.0

Three runs of d8fe4dc1 alternated with 0.5.0, without stolen time. The host rested for 20 s after the load, so they do not show the slow device above.

| | d8fe4dc1 | 0.5.0 |
|---|---|---|
| p99 | 0.92 / 3.87; 0.94 / 3.97; 0.90 / 4.06 | 1.29 / 4.61; 1.57 / 5.18; 1.52 / 5.05 |
| p99.9 | 28 / 45; 27 / 35; 44 / 54 | 46 / 53; 51 / 58; 53 / 59 |
| p99 while a follower is replaced | 0.94–1.14 / 4.0–4.5 | 1.15–1.41 / 4.3–5.1 |
| Median time to voter, s | 3.6, 4.2, 4.5 | 10.0, 11.9, 13.0 |

| The leader's stages | Queue | Confirmation | Read execution | Until sealed | Commit | Log sync |
|---|---|---|---|---|---|---|
| p50 | 0.02 | 0.11–0.12 | 0.02 | 0.29–0.31 | 0.84–0.92 | 0.35–0.39 |
| p99 | 0.21–0.23 | 0.62–0.66 | 0.09–0.10 | 2.0–2.2 | 1.7–2.1 | 1.0–1.1 |

The limit is 0.3 / 1.4, so the job takes 3 / 2.8 times as long, with 19 of 32 cores busy. What stands in the way:

- **The write p99 is at its target, not below it.** In a traced run, 2% of the writes during a transfer were slow and 0.5% of the others. A failover added 1,500 to 2,800, and a collection on the leader about 850.
- **The p99.9 is worse than that of ea41e8b8** (20–24 / 29–31, on another host). The silent leader delayed its clients for 211 to 250 ms, and the killed one for 93 to 169. We did not bisect it.
- **Five kills with ordinary drivers** on 348841a7 took a median of 140 ms and at most 392 with all clients on the leader; the 411 above was stolen time. With spread clients they took 115 and 183, against 37 and 91 earlier, although the connections
  were replaced as fast. **The end of a new leader's probes may have caused that**, since they also loaded its cold cache in parallel. Compare d6dad6a0 with its parent on a quiet host first.
- The time to voter was 3.5 to 4.1 s before the receiver's queue was limited.
- One run had a fourth term. Its logs were not kept, so it is unexplained too.
