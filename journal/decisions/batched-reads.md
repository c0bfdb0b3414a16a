# Batched reads, and checkpoints that read nothing

Status: current

## Problem

With data four times the memory, five machines of 4 cores did not hold 8,000 uniform writes/s, and the p99 grew with time ([the delta cache](delta-cache.md)). The question for separate machines was which cost grows, since on one machine the nodes share a disk.

## The instrument

A full-size run takes half an hour, so we scaled the data, the cache and the checkpoint interval by a fifth and kept the write rate. Every ratio stays the same, and pages age five times as fast. The Go heap does not scale, so the memory limit is higher than a fifth.

```sh
# On each of five servers, in a memory cgroup of 1,560 MiB:
quorate serve ... --memory-mib 1460 --cache-mib 340 --checkpoint-interval 400ms
# On a sixth machine:
quorate bench --url URLS --shipments 8000000 --mix uniform-writes --rate 8000 --duration 200s
```

The machines are virtual, with 4 cores. Their network is a tunnel that takes about one core of the leader, with a round trip of 2 to 3 ms. Their speed varies by a quarter between hosts and from minute to minute, so single runs show only large effects.

The first runs had a cache of 240 MiB and, by mistake, a cgroup of 1,300 MiB below `--memory-mib 3072`. The kernel killed three leaders in one of them.

## The cause

Commit 37869e2, with that first configuration. CPU times are µs for each write on the leader, from 4 s of `perf`.

| | In memory | Early | After 80 s |
|---|---|---|---|
| Write p99, ms | 20 | 42 to 91 | 414, and later 3,375 |
| Device reads/s | 600 to 1,000 | 8,100 | 27,000 to 33,000 |
| Cache misses/s | 0 | 10,200 | 12,000 to 14,500 |
| Checkpoints/s, of 2.5 intended | | 2.5 | 0.6 |
| All CPU | 196 | 295 | 346 |
| Pre-execution, with its reads | 0 | 138 | 155 |
| Encoding the checkpoint's pages | 28 | Under 19 | 62 |

**Our guess that a miss gets dearer as deltas accumulate was wrong.** The followers had the same pages and stayed at 9,000 reads/s. The added reads were the checkpoint's. Once it was late, dirty pages displaced the previous contents that it compares them with, and then the delta cache. It read both again, which made it later. That state lasted for as long as the load did.

## Roofline

A throwaway C program read 2.3 KB at random offsets on one of the machines, in a full memory cgroup. Cells are µs of thread CPU for each read.

| Reads submitted together | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| `pread` | 40 | | | |
| `fadvise`, then `pread` | 46 | 23 | 16 | 16 |
| `io_submit` with `RWF_NOWAIT`, then `pread` | 49 | 26 | 16 | 15 |
| `io_submit` with `O_DIRECT` | 38 | 14 | 7.7 | 5.6 |

Notifying the device costs about 25 µs, and sleeping until its interrupt about 12. A write misses 1.2 to 1.3 pages. With 6 µs for the read and 7 to decompress, patch and verify the page, the floor is about 16 µs for each write. The leader now spends 30 on loading, 22 on probes and 9 on complete runs, against 138 to 155 before. The device serves about 65,000 such reads a second, so it is at a sixth of its limit.

## Changes

| Change | Its own gain |
|---|---|
| **A checkpoint never reads a page.** Without the previous content it writes a full record. The delta cache is never evicted, is filled by reads too, and holds the table nodes' deltas | Decisive. Runs with probes and direct reads but without it still collapsed within 60 s. With it the reads stayed at 13,000/s. That run also had a cache of 380 MiB, with which the previous binary had collapsed too. In a test, a late checkpoint made 370 reads and now makes at most 40 |
| **Probes.** A statement ends at its first uncached page, and the next statement continues, so one short run finds all independent leaves. A complete run follows for an interior page or a full leaf: 0.3 to 11% of the writes | 6,000 writes/s, 10 s each: 1.76 leader cores with complete runs only, against 1.47 to 1.69 |
| **Direct reads** with `io_submit`, if the kernel can cache less than half of the data | In alternating periods, two followers used 0.99 to 1.05 and 1.27 to 1.33 cores without it, and 0.80 to 0.88 and 1.10 to 1.20 with it. No difference was visible on the leader |
| **Probes continue while they miss.** Pre-execution used to stop after 1, 3, 7, 15, 31 and 63 s, to see whether it was needed | The periods with the last two stops had a p99 of 74 and 92 ms, and their neighbours 32 to 52 |
| Buckets of the delta cache have their own locks; a flushed frame loses its CLOCK bit; reads no longer yield | Not measured alone |

Direct reads take a second descriptor for each segment. Linux also makes a process with an I/O context wait at exit, which may delay the reset of a killed leader's sockets; we did not measure that. `io_uring` has no such wait, but container runtimes refuse it by default.

## What did not work

- **Probes on the callers' tasks, with `fadvise`.** The leader's CPU stayed at 2.2 cores: submitting took 40 µs for each write, a third of it to reclaim the kernel's cache. This version was not committed.
- **Waiting for larger batches** (5e04be8, 7afbece). The table above promised 10 µs or more for each read. With batches 0, 1 and 2 ms apart, the leader used 1.53, 1.47 to 1.69 and 1.51 cores at 6,000 writes/s; at 8,000, 2.10 to 2.19 without a delay and 2.20 with 1 ms. We infer that requests already arrive in bursts, and that a busy machine delays the batch's start by itself. The delay is gone.
- **Combining the misses of queries** (5e04be8). A query that waited for a batch freed its worker for the next one, so a burst opened all 256 readers. With `--memory-mib 620`, 1.2 GB and the freight mix at 20,000 requests/s, they kept the whole request budget even when idle: 144,000 retries, a read p99 of 614 ms, and an audit that was refused. Limiting the readers by the budget gave 25 ms, and also removing the combination 21. We did both. Commit 37869e2 had 17 ms, but on freshly loaded data, so a small loss from removing its yielding reads is not excluded. Each figure is one run of 21 s.
- **Descending the b-trees in Go,** with the root and the parameter learned from probes, was not built. It could save about 17 of the leader's 210 µs.

## Result at a fifth of the size

Commit 47aaaeb, with at most 0.7% stolen from the leader. In the first 120 s, which stand for ten minutes, the p99 of each 10 s was 17 to 40 ms, with a median of 23 and no trend. The leader used 1.7 to 1.95 cores. The audit of 1.6 million writes passed.

The leader has little headroom: it is 72% busy with data in memory, and 75% now. Later in that run, during [cleaning](segment-cleaning.md) and with a slower machine as the leader, the p99 was 350 to 530 ms. Restarted on the same aged data, with 2 to 4% stolen, a leader had 61 to 150 ms. No write failed in either.

## Result at full size

Commit c177833, one run. Five servers and a client with 4 cores each; 40 million shipments, which grew to 15.8 GB. Each server had default settings in a cgroup of 3,720 MiB. A throwaway build without jobs loaded the data in 12 minutes, two statements at a time. We then restarted the nodes with cold caches and ran `quorate bench --url URLS --shipments 40000000 --mix uniform-writes --rate 8000 --duration 905s`, with 2,000 connections and no reads. A wipe is SIGKILL, 3 s for deleting the data directory, and a restart.

| Phase | Write p99, ms | Of each 10 s | Kill to voter | Stolen from the leader, sampled |
|---|---|---|---|---|
| 0.16 GB for comparison, 30 s, another leader | 25 | 21 to 27 | | 11% |
| The first 600 s | **61** (p50 17) | 19 to 110, without a trend | | 0.3 to 3.5% |
| A follower is wiped | | 22 to 35, and once 123 | **79 s, 5.0 s for each GB**; the transfer took 57 | 0.7 to 1.4% |
| The leader is wiped | | 178 with a stall of 100 ms, then 16 to 37 | **83 s, 5.3 s for each GB**; the transfer took 60 | 0.2 to 2.7% |
| A scan of all shipments on the leader, 20 s | | 39 and 40, against 25 to 46 before | | 2.4% |

**The target of 1.5 times the in-memory p99 is missed: the ratio is 2.5,** and about 3 to 4 against the 14 to 20 ms of quieter leaders with data in memory. The limit is the leader's CPU, at 72 to 85% with the tunnel: 2.1 cores against 1.2 to 1.4 in memory. The p99 followed the stolen time, and was 19 to 22 ms when that fell to 0.3%. We did not search for the largest load at which the target holds. The leader's reads rose only from 10,000 to 12,400 a second, and its checkpoints stayed on time.

No write failed. The audit found all 7,262,937 acknowledged writes and five identical replicas. The peak RSS was 3,653 MB.

The wipes meet their targets: over both, the p99 was 69 ms with a voter missing and 58 without. The host was quieter then, which favours that ratio. Each had one period of 10 s far above 1.5 times the usual p99; for the follower it came at the end of the transfer and is not diagnosed.
