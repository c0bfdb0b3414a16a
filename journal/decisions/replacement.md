# Replacing a node in passes from all sources

Status: current

## Problem

Release 0.5.0 needed 10 s for 2 GB and 116 s for 25.7 GB, with no resource 60% busy. It had a fixed rate, gave each source a fixed
stripe, started again after a restart, and then replayed the log since the source's checkpoint for 11 to 15 s.
[The storage format](../../docs/internals/storage-format.md#snapshot-protocol) describes what replaced it.

## Where the time goes

Only one machine receives, so the phases have no percentiles; the tables give each run. Pairs are read / write p99 in milliseconds.

### Standard size, unpaced

`quorate bench --shipments 5000000 --churn --duration 54s` on a quiet 32-core machine, three alternating runs of each release, with
two wipes and one old image in each. The pages take 1.1 to 1.2 GB after compression. The disk wrote 2.9 GB/s, so with the
stabilization period of 0.5 s **the limit is about 1.0 s**.

| Seconds | Limit | 0.5.0 | Now |
|---|---|---|---|
| Start until the first request | 0.1 | 0.07–0.46 | 0.06–0.39 |
| First pass | 0.4 | 8.2–8.9 | 0.8–1.3 |
| Final pass and installation | | | 0.1–0.2 |
| Replay and promotion | 0.5 | 0.9–1.2 | 0.5–0.8 |
| **Exit to voter, wiped** | 1.0 | 9.6–10.4 | **1.6–2.7** |
| Exit to voter, old image (220 to 330 MB differ) | | 2.6–3.8 | 1.4–1.8 |
| p99 of the whole run | | 1.39–1.74 / 5.4–6.7 | **1.47–2.00 / 6.3–7.4** |
| p99 with all voters | | 0.71–0.85 / 3.6–4.7 | 0.78–0.97 / 4.1–4.5 |
| p99 of the worst second of a follower's wipe | | 2.8–3.1 / 6 | 2.3–4.2 / 7 |

**That missed the latency target:** the seconds of a transfer had three to five times the read p99, where 1.25 is the aim. The whole
run was no better than before, although a voter is missing for a fifth of the time. The two builds differ in much else, too. Log syncs stay
at 1.0 to 1.5 ms while the followers' queue delay rises to 2.2 ms, so the cause is probably processor contention.

Two ways to soften it, with five graceful stops in 45 s. Two further runs lost 3.7 and 5.1 cores to their host and are omitted.

| Variant | Runs | p99 of the run | With a voter missing | Wiped; old image, s |
|---|---|---|---|---|
| As it is | 1 | 2.6 / 9.1 | 3.0 / 10.6 | 2.6; 1.9–2.0 |
| `--snapshot-mib-per-second 400` | 1 | 2.0 / 7.5 | 2.5 / 9.1 | 4.1–4.6; 2.0–2.5 |
| 2 workers on a source instead of 4; 3 inspectors and 3 store workers instead of 8 | 2 | 1.8 / 7.6–7.9 | 2.3–3.0 / 9.3–10.1 | 2.5–3.8; 2.3–3.0 |

Fewer threads look better than a lower rate, but the first row is one run with a high baseline, and those workers also hide the disk's latency at the full size. Nothing was changed.

### Standard size, spread

We then recorded each slow request, and the machine's counters every 50 ms, around kills of followers under the rated load. *Slow* is over 1 ms for a read and 4 ms for a write.

| Suspect | Measured |
|---|---|
| **Processors** | During an unpaced transfer the machine's CPU pressure rose from 1% to 19–23%, although a third of the cores were idle: 16 source workers and 16 receiver threads wake beside the request threads. Every node then stopped polling, because the host looked full. At 416 MiB/s the pressure was 2 to 4% |
| **Old images** | They were worse than wipes for their 0.7 s: eight threads verified 2 GB, and the rate limit counted only received bytes |
| **The benchmark itself** | It deleted a 1.5 GB image at once on the shared disk. The discards, at 3 to 4 GB/s, made 1,000 to 4,000 writes slow each time, just after a promotion. It now deletes in steps |
| **The statistic** | The seconds with a voter missing include the changes of leader. A transfer of 2 s instead of 10 s gives those five times the weight, so that p99 overstated the regression |
| The disk | The median write rises by about 0.3 ms at 450 MB/s. On two machines whose hosts throttled the disk, all five logs stalled together, for up to seconds; no rate that meets 4 s avoids that |
| First touch of the new node's cache | 5 ms for each huge page, but only 1.5 times as frequent beside slow requests as elsewhere. Small pages cost 6.1 s in all instead of 9.7, in one run each on a noisy host. Not changed |

A quiet 32-core machine, runs of 30 s with a replacement every 7 s. A row lists each transfer that did not follow a change of leader.

| Variant | p99 of a wipe's transfer | Of an old image's | Slow reads / writes of a wipe | Wipe to voter, s |
|---|---|---|---|---|
| Unpaced | 5.3 / 10.9 | 2.5 / 5.5 | 18,100 / 3,430 | 1.9–2.0 |
| **416 MiB/s, with verification counted** | 2.3 / 5.0 | 1.5–1.8 / 4.0–4.3 | 5,500 / 520 | 3.6–3.7 |
| The same, written in steps of 64 KiB instead of 1 MiB | 2.5 / 6.5 | 1.6 / 5.1 | 4,700 / 700 | 4.0 |

The other seconds of those runs had 0.9–2.3 / 4.0–5.0. Each row is one run; a mistake in the script cut off the output of the repetitions. Smaller steps were our
guess for the disk, and lost. The harm grows faster than the rate, so the best rate is the lowest that meets the time.

A fixed 416 MiB/s would miss 4 s as the data grows, and as a slow start it cost a long transfer 4%, which failed the pacer's tests. So **the first pass is spread over 2.5 s**,
by groups. That covers verification too, and has no effect once the hardware needs longer. The pacer ignores latency while the pass keeps 70% of its plan: the mean write
is then at its threshold, and it would double the time for little gain.

In three runs of the standard job, the replacements of followers and the second after them had a p99 of 0.93–1.10 / 4.6–4.7, against 0.63–0.71 / 2.5–3.0 with all voters.
**That is 1.3 to 1.7 times for reads and 1.5 to 1.9 for writes, and misses 1.25.** The median times to voter were 3.5, 3.8 and 4.1 s, and the worst 5.1 s, so no slack is left.

Sources also no longer decode the records that they send, which took 3 µs of their 7 for each page. That gain was not measured alone.

### Standard size: what a replacement cannot avoid

Five nodes on a 32-core machine under the rated load, and 49 replacements of one follower in turn, with a switch for each variant. Its host paused it often, so a
row has the median of its windows, and the lowest where that differs much. A window lasts from the start of the process until it votes, 3.3 to 4.4 s unless stated.

| Window | Windows | p99 | Lowest | Write p50 |
|---|---|---|---|---|
| All voters | 49 | 0.69 / 3.1 | | 1.32 |
| **The follower is down, and nothing is transferred** | 49 | **0.97 / 3.2** | | 1.28 |
| The transfer | 5 | 1.3 / 6.3 | 0.8 / 3.4 | 1.69 |
| The 1.5 s after the promotion | 5 | 0.79 / 3.2 | | 1.32 |
| **The receiver writes to tmpfs** | 9 | Five had pauses of the host | **0.8–1.0 / 2.7–3.5** in the other four | 1.4–1.6 |
| One source instead of three | 4 | 1.0 / 5.5 | | 1.53 |
| The receiver at `SCHED_IDLE` | 4 | 1.8 / 5.8 | 1.0 / 4.7 | 1.60 |
| Spread over 5 s, which takes 6.0 to 6.7 | 4 | 1.9 / 7.1 | 1.3 / 4.6 | 1.66 |
| One writer with steps of 256 KiB | 4 | 1.8 / 5.8 | 1.8 / 4.5 | 1.58 |
| `O_DIRECT` | 5 | 1.6 / 9.7 | 1.6 / 5.3 | 1.61 |
| No write-back before a segment's sync | 5 | 1.4 / 58 | | 1.45 |

**Two things stand in the way of 1.25 times, and the rate is neither.** Reads are at 1.4 times as soon as a voter is missing: a quorum then needs two of three followers instead of
two of four. Writes double because the receiver shares one virtual disk with the five logs, which separate machines do not.

A program without a database then made four logs sync every 0.5 ms beside a writer of 480 MB/s, on the same kind of disk. In the four of 11 rounds in which the host was quiet, the p99 of a
commit was 1.0 to 1.5 ms alone, 1.9 to 4.6 with four writers of 1 MiB, and 1.0 to 2.6 with two of 128 KiB. In the other rounds, and on a second machine, the host's own variation hid any difference.
Omitting the segments' syncs or allocating their space first gained nothing clear. Small steps have twice shown no gain in the product, so nothing was changed.

An old image that the log still covers was replayed at full speed. With 20 s of log, that had a p99 of 3.5 / 8.4 in four windows, against 1.4 / 5.5 in five when the leader spreads it over
2.5 s. The vote comes after 2.9 to 3.5 s instead of 2.1 to 3.1. The windows overlap (1.1–14 and 1.0–10 for reads), so the gain is probable and not proven.

### Full size

Five machines with 8 cores and 31 GiB, 25.6 GB of pages, 15 GB of records. The hosts withheld 0 to 3.5 cores, changing by the second.
Four senders delivered 403 MB/s to an idle machine, so **the link's limit is 37 s** without further compression. The receiver's disk is
the other limit, and it varied: four `dd` processes with `O_DIRECT` wrote 4 GB at 1,400 to 2,000 MB/s, and the next 11 GB at 70 to
630 MB/s, **68 s in all**. Each row is one wipe.

| Build | Load | Passes, s | Replay and promotion | Start to voter | What limited it |
|---|---|---|---|---|---|
| First pacer | A third of the reads | 91, 23, 0.8, 1.5 | 1.9 | 119 | The pacer fell to 20 MB/s |
| Pacer with a floor | The same | 47, 6.1, 2.8, 4.8 | 1.4 | 64 | The link, the pacer, and short messages |
| With compression | The same | 50, 1.1, 1.3 | 1.5 | 54 | Sources with 1 to 3 idle cores |
| With batches and spared sources | The same | 63, 1.6, 0.6 | 1.9 | 67 | The disk, 93 to 99% busy at 54 to 126 MB/s |
| The same | The same | 68, 1.7, 0.9 | 2.5 | 73 | The disk; paced for 28 s |
| The same, through the kernel's cache | The same | 82, 2.5, 1.3 | 2.4 | 88 | The disk; paced for 37 s |
| With hot pages | **Rated** | 35, 1.0, 0.8 | 2.2 | **39** | The link; paced for 10 s |
| The same | **Rated** | 68, 1.8, 1.2 | 3.3 | **75** | The disk; paced for 26 s |
| The same | None | 64, 0.9, 0.6 | 2.1 | 68 | The disk: 590 MB/s for 20 s, then 5 to 240 |

In the run of 39 s the receiver computed on 1.5 cores, waited for its disk on 1.1, and left 4.1 idle. It received 220 to 450 MB/s. The
target of 42 s was met only in the one run whose disk kept up. The other runs with the final transfer and direct writes were within 1.1 times the `dd` figure, which
was measured at another time. So the slowdown of 0.5.0 from 280 to 155 MB/s was probably the host's disk, and not the kernel's cache as we had guessed: it
happens with `O_DIRECT` and with `dd` too.

Under the rated load, the p99 was 38 / 46 with all voters and 45 / 65 with one missing: 1.2 and 1.4 times, on a noisy baseline. No request
failed in either load, and both audits passed. A receiver that was killed at 66% resumed 4.23 million pages, and received only the other 2.12 million.

### Full size, on slower hosts

A second set of five machines with 8 cores, 25.8 GB. Two of them lost 3.5 cores to their hosts, and even `quorate bench floor` did not hold the rated load (p99 of 2 to 3 s).
Four senders delivered only 173 MB/s to one machine, in one test of 5 s. The 11.5 to 13.7 GB of a transfer need **66 to 79 s** at that rate, and several were faster, so the link varied.

| Case | Load | To voter, s | What set the pace |
|---|---|---|---|
| Eight consecutive wipes, four of them of the leader | Rated; it did not hold | 48, 52, 55, 56, 67, 70, 90, 93 | The first pass took 41 to 80 s, the further ones 3 to 10, and the promotion 2 to 6. Paced for 0 to 15 s |
| Every disk capped at 125 MiB/s, and another voter stopped | Half | Over 192: a mistake in the script stopped it then, with all groups stored | The limit is 115 s. The p99 was 81–180 / 108–203, against 64–92 / 80–111 before |
| The same node started again, with uncapped disks: in effect an image of a minute | Half | 31 | Verifying 15 GB took 26 s; 0.8 GB moved |
| An image of 3.7 minutes | Half | 24 | The leader still had the log, so it replayed that |
| One follower at 40 Mbit/s from just before the wipe | Half | **107** | **The pacer, for 77 s.** The slow member raised the latency above thresholds that predate it. The same node took 56 s without it |

The runs at half the load had no failed request, and every audit passed. **The target of 42 s was missed on these hosts**, where the link does not allow it; the wipes took 0.7 to 1.3 times the link's
figure. **The slow source missed its 1.5 times**, at 1.9. A new voter loaded 0.6 to 1.1 million hot pages in 11 to 20 s.

### Full size, on quiet hosts

The questions were the limit on the same machines, the new pacer, and the hard cases. Five servers and two clients of 8 cores, 25.5 GB, the rated load for 13 minutes with clients on all nodes.
The hosts withheld 0.1 to 0.7 cores. No request failed, and the audit passed. Four senders delivered 459 MB/s to one machine, so the 14.3 GB of records have **a limit of 31 s**. The 10.1 to 12.7 GB
that remain after compression need 22 to 28 s. **One connection carries only 86 to 95 MB/s** without load.

Each row is one wipe. Its p99 is the median of the clients' periods of 5 s.

| Case | First pass | Further passes | Replay and promotion | **Start to voter** | p99 | Paced, s |
|---|---|---|---|---|---|---|
| No replacement | | | | | 16 / 21 | |
| A follower | 29.2 | 1.6 | 1.1 | **31.9** | 18 / 28; then 13 / 19 | 0.6 |
| The same, with two connections to each source | 29.3 | 2.1 | 1.2 | **32.7** | 18 / 23; then 17 / 21 | 0.7 |
| The leader, a source, is killed after 9 s | 27.3 | 1.2 | 1.5 | **30.1** | 22 / 36 | 0.5 |
| Two followers at once | 38.3; 42.4 | 2.0; 2.6 | 1.4; 1.6 | **41.8; 46.6** | 30 / 56 | 2.3; 0.5 |
| Another follower has 40 Mbit/s | 44.6 | 2.2 | 1.5 | **48.3** | 23 / 43 | 15.6 |
| *From here on, 7 GB of memory and `--memory-mib 4096`* | | | | | 15 / 26 | |
| A follower, twice | 25.0; 25.0 | 1.7; 1.9 | 1.7; 1.9 | **28.5; 28.9** | 24 / 58; 28 / 54 | 0.7; 0.5 |
| The follower is down, and nothing is transferred | | | | | 21 / 33 | |
| A follower, at 250 MiB/s | 39.2 | 2.0 | 1.8 | **43.0** | 22 / 34 | |
| The leader | 30.1 | 2.1 | 2.2 | **34.4** | 22 / 34 | 0.7 |
| Another follower has 40 Mbit/s | 33.4 | 2.7 | 3.6 | **39.8** | 43 / 64 | 0.7 |

The receiver computed on 3.1 of 8 cores, waited for its disk on 0.2 and left the rest idle; its disk was 28% busy. The connections set the pace. With two to each source, it began
1.6 times as fast and spared the leader, but the disk was then 91% busy and the time the same, so that was not kept. With little memory, the receiver's peak was 2.9 GiB of its 4.

A single wipe took **0.9 to 1.1 times the limit**, and a slow source 1.5 and 1.4 times that. With the data in memory, the p99 was 1.15 times for reads and 1.1 to 1.35 for writes.
With little memory, the missing voter alone costs 1.4 / 1.3 times, and a transfer at 60% of its rate adds almost nothing. That led to the third pacer, below.

### Full size, with the final pacer

Other machines, build e9ad9d37, and the rated load for 570 s. The file had grown to 30.6 GB, with free pages. **One follower lost 4.3 to 5.4 cores to its host throughout**, so every row has a slow source.
The link was not measured. No request failed; two of the three clients had passed their audit when the machines were handed on.

| Case | Passes, s | Start to voter | Paced, s |
|---|---|---|---|
| A follower is wiped, twice | 40, 1.5, 0.8; 42, 1.7, 0.7 | 45.7; 48.1 | 3; 11 |
| The leader is wiped | 44, 1.5, 1.1 | 49.5 | 10 |
| The receiver is killed after 25 s. It resumes 3.3 million pages, and receives 4.4 million | 27, 0.7, 0.7 | 32.4 after the restart | 10 |
| An image of 50 s, from the log | | 9.2 | |

For each page, those wipes took 1.2 to 1.3 times as long as the first one above. The p99 was 25 / 31 with all voters and 33–36 / 43–45 with one missing, but 45 / 42 while a voter was down without any transfer:
the quorum then needs the slow member.

On five healthy machines, the release candidate's 17 consecutive wipes of 26.2 GB took **22 to 38 s, with a median of 30**. [Where the time goes](where-the-time-goes.md#full-size-release-060) has their phases.
With every disk then capped at 125 MiB/s, one wipe took 119 s against a limit of 116. It had no clients, because of a mistake in their command.

Build e6639813 had five consecutive wipes under the rated load, on five other machines with 26.2 GB. **One server lost 3 to 5 cores to its host, and the load did not hold** once the leader was wiped as well:
1.2% of the requests timed out, all within 30 s, while that server, a cold voter and a saturated leader were three of the four left. The audits passed.

| Wiped | Start to voter, s | Paced, s | What set the pace |
|---|---|---|---|
| The leader | 70 | 36 | The pacer; the machines were not sampled yet |
| The slow server | 65 | 7 | Probably its processors |
| A follower | 79 | 17 | Its disk: 99% busy at 50 to 90 MB/s for 25 s, after 10 GB at up to 470 MB/s |
| The leader, twice | 54; 39 | 3; 1 | Sources without idle cores |

With the sign test, 17 consecutive wipes at 25.8 GB on quiet hosts, 12 of them of the leader, took 21 to 33 s.

## Decisions

### Further passes instead of a replay during the transfer

| Option | Assessment |
|---|---|
| Record each group's log position, and patch stored groups while others arrive (the plan; not built) | Each patch reads its page from the disk that the transfer is saturating. The store's writer would need a base that is still growing, and truncations and restores need rules of their own. It still ends with a comparison of all hashes |
| **Repeat the exchange of hashes, from the sources' latest versions** | The pages that changed are in the sources' caches. It costs 2 to 4% more pages and 2 to 4 s. Earlier passes are only hints, so the argument for correctness is that of 0.5.0: one exchange with one version |

The replay and promotion fell from 11–15 s to 1.4–3.3 s. A writer that changes pages almost as fast as they arrive ends the passes early, and
the log does the rest. Sources need no checkpoint, and pin a version for a second or one final pass instead of a whole transfer.

### Resumption

The file `import` lists table leaves, not a table, so a damaged leaf loses one group and no accounting. Nothing in it is trusted: each page is
read, verified and compared with a source again. Missing groups go first, or a node that restarts often would only ever verify.

### Lost pages

A page that [no member can read](lost-pages.md) made every source refuse its group, so no wiped node could return. It now travels as its hash. The first version accepted that from any source,
and a repair then installed the gap although the page's only holder was connected, as a spared source. A receiver now asks every source first.

A source also refused a whole group for one damaged page and was dropped for 5 s, so two sources with different damage in one group could never complete it. It now names
the page. The receiver keeps the others in memory, and asks the next source only for the rest.

### The pacer

The first version multiplied the rate by 0.7 while the latency was high, with a floor of 16 MiB/s, and undid that if three steps did not help.
It passed a simulation with independent noise. On real hosts the noise comes in bursts, luck passed the test of three steps, and the rate
stayed near 20 MB/s while the p99 was 100 to 200 ms anyway. 0.5.0 had made the same mistake. The floor is now half of the unpaced rate: that is enough to
drain a saturated disk or link, because the unpaced rate is what they deliver. A constant recovery factor of 1.3 left simulated clients slow for 35% of the
time; a growing one, for under 15%.

That version still halved the rate beside a slow member. **A slowdown that follows a high sample seems to help against any noise**, because the next sample is lower anyway. So the pacer now
*probes*: it alternates an eighth of the rate with all of it, in a fixed order, and compares the pairs. The table has the median and the lowest share of the hardware's rate in 40 simulated minutes.

| Latency | Three steps | Probe, sign test | **Probe, sum of log ratios** |
|---|---|---|---|
| Five times its baseline from another cause, and noisy | 0.65; 0.58 | 0.98; 0.85 | 0.94; 0.75 |
| Bursts from another cause | 0.77; 0.66 | 0.99; 0.87 | 0.96; 0.84 |
| A disk that saturates at 0.62 | 0.55; 0.53 | 0.57; 0.55 | 0.57; 0.54 |
| Raised by half by the transfer, and noisy | | | 0.74; 0.62 |

The runs on quiet hosts had the sign test, which ended at the first pair without an effect. It missed a real one: the leader's mean write rose from 8.2 to 12 ms, while four fifths of its samples
varied by a factor of two. The sum finds that more often, and errs more often, so an effect below two times now costs at most 30% of the rate. That keeps 1.5 times the limit. While another voter is
slow it costs nothing, since the cluster then needs the node more.

Transfer threads call `sched_yield` after every 16 pages, because polling workers yield to them for a whole time slice. Its own gain is not established: two
single runs on four busy cores gave 32 / 48 without and 21 / 27 with it.

### Compression

Groups of the freight data, with thread CPU time for each page:

| Sent | Bytes a page | Compress | Decompress |
|---|---|---|---|
| The stored s2 records | 2,320 | | |
| Huffman coding of the records | 1,958 | 5.1 µs | 2.2 µs |
| **Zstandard of the records** | 1,423 | 15 µs | 3.2 µs |
| Zstandard of the pages | 1,308 | 22 µs, after decoding | 5.1 µs, and 8 to encode the record |

It pays where the link is the limit: an idle cluster stored 590 MB/s over a link of about 450. With two compressors for each source, the transfers had 12 GB
instead of 15.4. On sources without idle cores it coincided with twice the p99, so it now depends on the member's capacity. Loopback has no link to spare.

### The kernel's cache

At the standard size, direct writes gave a write p99 of 20 to 27 ms during a transfer against 10 to 14, in one run each, and 0.4 to 0.8 s more. So a receiver bypasses
the cache only for data that would not stay there. At the full size the disk's variation hid any difference.

### Hot pages

After three of five promotions with direct writes, the p99 rose from about 30 to 70–175 ms for several seconds. A node now loads the pages that the leader has read twice:
0.7 million in 11 s, and 0.8 million until the limit of 20 s. While it did so with clients, the p99 was 30 to 65 against 14 afterwards. It has since been made to shed them
meanwhile, and to start only after its replay. **That combination is not measured.** The cache has one bit for each page, so the list is unranked.

### Hard cases

Five nodes on four shared cores, with 754 MB and `--memory-mib 600`. Each is one run, and passed its audit with no failed request.

| Case | To voter | Clients |
|---|---|---|
| Uniform writes at the writer's limit, on 256 connections | 5.1 s; the final pass moved 5% of the pages | 8,200 writes/s before, and 6,500 to 7,300 meanwhile |
| Two nodes wiped at once, under 4,000 requests/s | 2.4 and 2.7 s | The longest write stall was 130 ms |
| One of three followers at 4 Mbit/s, with 60 MiB | 1.5 s against 1.6 | |

### Restore

It has [its own entry](restore.md).

## Fault tests

`quorate-faults --clusters 2 --rate 400 -- --max-log-mib 8` passed 300 replacements. With `--production --clusters 3 --seed 11`, a later build passed 229, and then failed the limit of 2 s
for a write stall by 11 ms, during blocked appends. The logs of all four other nodes were stalled at that moment, on a disk that other programs were using; no transfer was running.
A third build passed 424 in 19 minutes with `--production --clusters 2 --seed 21`.

With the spread transfer, `--clusters 2 --rate 400 -- --max-log-mib 8` passed 100. **Four runs of `--production --clusters 3 --rate 400` on the slower hosts all failed**, none on a lost write or a stale read:

| After replacements | Failure |
|---|---|
| 64 and 132 | A needless 40P01 at read committed, which has since been fixed |
| 205 | A write stall of 2.056 s, during a hung disk and blocked appends. The leader changed within 0.7 s, no transfer was running, and queries had taken over 1 s before the fault |
| 252, all that it was to do | The final checks exceeded their minute. The evidence was not kept, so the cause is unknown |

A later build failed the same limit after 258, with 2.2 s, in `--production --clusters 2` on four cores. The leader's connections were blocked, and the election, which took 1.2 s, chose the node
whose appends were blocked by a second fault. That node resigned 1.3 s later. So two faults in series can exceed the limit on any machine. No transfer was running.

On a quiet 32-core machine, `--production --clusters 12 --rate 400` failed after 426 with seed 6: **the change feed refused a consumer's position**, because no member had the changes any more.
The last faults were a wipe, a partition and an old image. Its longest stall was 1.46 s.

### 1,000 replacements

| Build | Run, at `--rate 400` | Result |
|---|---|---|
| c433203a | `--production`, one cluster on two cores | After 76: **a read-committed transaction committed without its row lock.** The leader had released it from a disconnected node, and its successor resumed the transaction. Fixed |
| 864383c3 | Six clusters on 8 cores, `--max-log-mib 8` | After 252 and 342: **the change feed lost a position**, for a second reason (feed-1). Fixed |
| The same | The same, seed 340 | **1,009 passed**, in 14 minutes; the longest stall was 1.47 s |
| The same | `--production`, five clusters on 8 cores, seed 200 | **1,008 passed**, in 23 minutes; 1.77 s |
| 0933be5a | `--production`, two clusters on three busy cores | After 437: a stall of 2.008 s. Its logs were not kept. The build lacked the second fix of faults-1 |
| 091aad1d | The same | After about 470: **a leader whose verification met a damaged page reported a digest of zeros**, which looked like a divergence. Fixed |
| e9ad9d37 | `--production` with five and with three nodes; `--max-log-mib 8` | **384 and 302 passed.** The third run had done 564 without a failure when its machine was returned |
| 101dd435 | `--production`, two clusters on three cores, seed 4200 | **1,002 passed**, in 46 minutes; the longest stall was 1.25 s |
| e6639813 | `--production`, five clusters on each of four machines with 8 cores | **1,024 passed**, in 6 minutes; 1.54 s |
| The same | Six clusters on each, `--max-log-mib 8` | **612 passed** |
| The same | Six clusters on each, `--production --nodes 3` | 202 passed on one machine. On the other, after 175: **a stall of 2.04 s** while the leader's disk was slow |
| **d8fe4dc1, the release candidate** | `--production`, five clusters on each of four machines; seeds 10100, 10400, 10600 and 10700 | **2,017 passed** at the first attempt, in 10 minutes; 1.80 s |

In that stall the leader kept its role for the 4 s of the fault. The machine had 1.3 cores for each cluster, and one of the two followers reported 78 ms of delay for its processors, so probably neither looked
clearly better; the logs do not show that comparison. A schedule of only `slow-disk` exceeds the limit within a minute for a known reason: after two handovers that seem futile, the third slow leader
in a row stays for a while ([slow members](slow-members.md)). Writes then wait for a disk that takes 300 ms for each step of a checkpoint. Nothing was changed.

Each run sends transactions to both kinds of database, and fails if either commits none. The timeout of the final checks did not recur; the harness now saves its stacks in that case. The archive's verification, our guess, takes 0.6 s for 400 MB.

The reproducers of a slow source (1.4 s against 1.3) and of repeated restarts pass on the release candidate. That of a page that is damaged everywhere passed on an earlier build.

## The targets

| Target | Result |
|---|---|
| Full size: 1.5 times the limit, 42 s | **42 s is met:** 22 to 38 s in the release candidate's 17 wipes. **1.5 times is missed narrowly** on its machines, whose link allows 19 s: the median is 1.6 times and the worst 2.0, which waited for its disk. With a limit of 31 s, earlier builds took 0.9 to 1.1 times. Hosts with a slower link or disk took up to 93 s |
| Standard size: 4 s | **At the boundary:** medians of 3.5 to 4.1 s, and at worst 5.1. The spread sets that time; without it, 2.7 s at most |
| p99: 1.25 times | **Missed at the standard size**, at 1.4 to 1.9 times. At the full size, the release candidate had 1.1 / 1.5 with the changes of leader. Single wipes had 1.1 to 1.35 with the data in memory, and up to 1.9 / 2.3 without. A missing voter alone costs 1.3 to 1.4 times. After the promotion it is met, except for writes with little memory |
| A slow source: 1.5 times | **Met or at the boundary:** 1.51 and 1.39 times, and about 1.25 with the final pacer |
| A restart repeats nothing | **Met**, apart from the verification of the stored pages and the last second |
| Restore: twice the limit | [Missed](restore.md#remaining-work), at 4.1 times |

## Remaining work, in order

1. At the standard size, repeat the windows of a replacement with [the receiver's short device queue](standard-tail.md#writes-of-100-ms-during-a-transfer), which came after them.
2. The stall beside a slow disk on three overloaded nodes, above.
3. The pacer sees the mean latency at the leader, and so not the reads that sources serve themselves.
4. Two connections to each source, where one connection cannot fill the link and the disk has room.
5. Repeat the disks of 125 MiB/s with clients.
6. The transfer's buffers, about 50 MB by estimate, are outside the memory budget's accounting. No run has exceeded `--memory-mib`.

Compiling the busy statements before clients arrive was not built: the p99 after a promotion shows no need for it.
