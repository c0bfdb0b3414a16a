# The delta cache

Status: current

## Problem

With data four times the memory, the write p99 of 0.3.0 rose from 33 ms to over 700 ms in 460 s, and the leader's device reads rose with it. We found two causes and removed them. A third remained; [batched reads](batched-reads.md) has its diagnosis and removal.

## A rewritten page took two reads

A page with a [delta record](delta-records.md) needs the delta and then its base, and under uniform writes nearly every page gets one. In `TestRewrittenPageCostsOneRead`, 256 pages took 512 serial reads. They now take 256.

| Option | Assessment |
|---|---|
| Only full records for large data | Not built. It writes 6 KB instead of 0.5 for each write, and destroys the key order that snapshots and scans read in |
| The base's location in the page table | Not built. It makes the two reads concurrent, but the limit is their CPU time |
| **Keep the deltas in memory** | A quarter of the cache. A delta that does not fit becomes a full record, so the set stays bounded |

The cache holds only deltas that this process wrote. After a restart, a page takes two reads until its next change.

The first version let the clock evict buckets like any frame. On three standalone nodes, reads then rose at much the same pace with the cache as without it. By calculation, the hand passes a bucket every 10 s and a write uses it every 2 to 7 s, so few survive the minutes for which a delta is needed. Buckets are now evicted only when 10/16 of the cache is dirty.

## A checkpoint read every page again

It compares a page with its stored base, which we had assumed to be in the kernel's cache. In a run scaled to 3.1 GB, with the first delta cache, the leader's reads rose from 9,000 to 23,000 a second while the Go heap took that memory. The superseded frame now stays cached, and the checkpoint composes its difference with the cached delta. In `TestCheckpointOfCachedPagesReadsNoPage`, requests fell from 150 to 36, all for table nodes. Those of the leaves are now read concurrently. Neither change was measured alone on a real disk.

## Both changes on real disks

Commit 1accfe9, standalone nodes of 4 cores with 15.6 GB, after ten minutes of earlier writes, at 6,500 uniform writes/s. A throwaway switch turned the changes off. Each cell is one period of 100 to 160 s after a restart.

| Machine | Off: reads/s, p99 in ms | On: reads/s, p99 in ms |
|---|---|---|
| No stolen time | 12,000 rising to 13,300; 16 to 57 | 11,200 to 11,800; 22 to 47 |
| Up to 7% stolen | 20,000 to 26,000; 126 to 4,800, with the restart's backlog | 10,000 to 12,500; 26 to 712 |

So the reads stop growing, but a quiet machine shows no better p99.

## Five separate machines

This run preceded the protection of buckets and the concurrent reads of leaves.

Commit 39558aa. Five servers and a client, each a virtual machine of 4 cores, joined by a tunnel that uses those cores (3 ms round trip). 40 million shipments, 15.6 GB; `--memory-mib 3072`; 12 of each server's 16 GiB filled by a tmpfs file. `quorate bench --url URLS --shipments 40000000 --mix uniform-writes --rate RATE --duration 600s`, with 2,000 connections and no reads. A wipe is SIGKILL, deletion of the data directory and a restart. One run of each rate, the second on the data of the first.

**Every target of the table is missed, and neither large run was audited:** we stopped the first, and the second's audit had not finished after three minutes.

| Writes/s | Phase | Write p99 of each 10 s, ms | Failed | Stolen from the leader |
|---|---|---|---|---|
| 8,000 | 0.17 GB for comparison, 40 s; audit passed | 25 overall | 0 | 2 to 3% |
| 8,000 | 15.6 GB, two leaders in turn, stopped after 240 s | 2,100 to over 5,000; about 7,400 writes/s were served | Up to 16% | 1 to 6% |
| 5,000 | The first 90 s | 39 to 205 | 0 | 0 to 3% |
| 5,000 | A follower is wiped; voter after 108 s (6.9 s for each GB), of which the transfer took 84 | 36 to 162 | 0 | 0 to 3% |
| 5,000 | Five voters | 54 to 186 | 0 | 1 to 3% |
| 5,000 | After an unplanned election, which stalled writes for 623 ms; cause unknown | 463 to 1,008 | 0 | Not examined |
| 5,000 | The leader is wiped; voter after 121 s (7.8 s for each GB), of which the transfer took 87 | 524, then 66 rising to 287 | 0 | 1 to 7% |
| 5,000 | Five voters, the last 180 s | 145 to 1,507 | 0 | 4 to 7% |

The limit is the leader's CPU, which was 3 to 10% idle at 8,000 writes/s. Pre-execution took 51% of the process's time, including 15% for submitting reads. With data in memory that leader was already 70% busy. Release 0.3.0 was not run on these machines; on others it had served 8,000 writes/s with no failure, so a regression is not excluded.

## Not solved

At 5,000 writes/s the leader's reads stayed near 8,000 a second for six minutes. When stolen time reached 5%, the growth of its segments halved, and within 30 s its reads doubled and stayed there. In the overloaded run the leader wrote 15 checkpoints while each follower wrote 66. We infer a feedback loop: a checkpoint that gets too little CPU falls behind, dirty pages displace the clean ones, and the added misses take more CPU. The checkpoint's small reads also yield to up to 64 pre-executions. The next steps are checkpoint reads that do not yield, and a pre-execution that keeps its interior pages between writes.

Loading the data with three concurrent `INSERT ... SELECT` statements failed on an overloaded machine: they became jobs, and one reached the blocking timeout. A throwaway loader avoided jobs and took 937 s.
