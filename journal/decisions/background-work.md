# Background work beside the main job

Status: current

## Problem

In 0.3.0 the write p99 was up to 3.7 times higher while a voter was missing. We assumed that the learner's writes delayed the log's `fdatasync` on the disk that five nodes share. **That guess was mostly wrong.**

## Where the ratio comes from

One run of the main job at e18de76: a 32-core virtual machine with no stolen time, 1.9 GB, 75 s, five replacements. The summary gave a ratio of 2.9 (5.57 against 1.95 ms). Its seconds were:

| Seconds | Write p99 of each second, ms |
|---|---|
| All voters | Mostly 1.7 to 2.0 |
| During a transfer at 128 MiB/s | Mostly 1.9 to 2.5 |
| The one in which the leader was killed | 174 |
| Three, each within a second after a promotion; reads were not affected | 7.0 to 8.6 |
| One with all voters, in which reads stalled too; not diagnosed | 32 |

The phase "voter missing" starts at the fault, so it contains the leader change. The transfer itself costs about a fifth.

## What delays an fdatasync

A throwaway probe on that machine ran five loops of a 1.5 KB write and `fdatasync`, for 3 s beside each kind of work.

| Beside | p50, µs | p99, µs | Longest, µs |
|---|---|---|---|
| Nothing, twice | 197, 182 | 386, 353 | 809, 804 |
| 128 MiB/s in bursts of 2 MiB | 231 | 577 | 1,609 |
| 128 MiB/s in even steps of 256 KiB | 202 | 439 | 3,060 |
| The same in steps of 64 KiB | 193 | 392 | 1,331 |
| 400 MiB/s in steps of 256 KiB | 215 | 450 | 940 |
| Ten manifest replacements a second | 179 | 369 | 1,228 |
| Deleting three files of 384 MiB | 189 | 385 | **44,866** |
| Truncating by 1 MiB every 10 ms | 182 | 538 | Not usable: the first call freed 900 MiB |
| Nothing, with `O_DIRECT` for the logs | 182 | 366 | 1,127 |

Streaming and checkpoints cost at most 0.2 ms here, so we did not build smaller steps, direct I/O or a cheaper manifest. A disk with a bandwidth cap may differ.

## Changes

**Segments are freed in steps.** The volume was mounted with `discard`, and freeing stalled it for about 0.12 ms for each MiB. A segment of 64 MiB then costs 7.5 ms, which matches the spikes after promotions, when sources and restored nodes delete segments. That attribution is an inference. A segment is now truncated by 2 MiB at a time. The gain is not measured: in alternating runs on an 8-core machine, stolen time rose throughout, and the write p99 with it (13, 30 and 33 ms before; 18 and 37 ms after).

**Dirty frames are in a bitmap.** A checkpoint read every frame header three times, and took the store's mutex once for each dirty frame. It now reads one bit for each frame, and takes the mutex once for 32 flushed frames. With 500,000 cached pages, a checkpoint of one page went from 12.9 to 0.43 ms (`BenchmarkCheckpointInLargeCache`). That is elapsed time in one run each on an overloaded 2-core machine, so only the order of magnitude counts. Its effect on the p99 is not measured.

**Snapshot pacing observes reads too,** each kind against its own baseline, because 60,000 fast reads would hide the writes in one mean. **Its cost is bounded to 6 s.** After a leader change the baseline belongs to another leader, so a transfer could stay at the lowest rate throughout; by calculation that turns 67 s into 107 s at 15.6 GB. Neither change was measured alone.

One controller for snapshots, checkpoints and jobs was not built. The figures above leave it about 0.3 ms to gain, and a checkpoint that yields to latency lets the cache fill with dirty pages.
