# Catching up without slowing clients

Status: superseded

[Passes from all sources](replacement.md) replaced the stripes and the fixed rate in 0.6.0. The replay in large batches remains.

## Problem

In release 0.2.0, a wipe at 15.5 GB took 160 s of transfer from one follower, which read each page separately. The learner then replayed no faster than the log grew, clients were throttled to a quarter, and it never became a voter.

## Results on separate machines

[Disk reads](disk-reads.md) has the conditions. The snapshot was 9.0 GB for 15.6 GB of pages, and the rate limit was 160 MiB/s.

| Wipe | Load | Transfer | Replay | Wipe to voter | Clients |
|---|---|---|---|---|---|
| Leader; pacing down to a quarter | Overloaded, 4,400 to 8,900 writes/s | Stopped by us after 143 s | | | Overloaded before and after |
| Follower, unpaced | Overloaded, about 5,500 writes/s | 54.7 s | 13.4 s | 68 s, 4.4 s for each GB | The same |
| Follower, unpaced, yielding reads | 8,000 writes/s for the first 32 s, then none | 54.2 s | 6.2 s | 61 s | No failure; p99 74 to 105 ms, against 92 to 442 in the 25 s before; 0 to 2% stolen |

No wipe ran from start to end under the full load, and no leader's wipe under a load that the cluster held. The default rate is now 128 MiB/s, which extrapolates to 67 s of transfer and about 90 s in all, or 5.8 s for each GB.

## Decisions

The changes ran together, so their separate gains on real disks are not measured.

**Merged reads.** In a test, exporting 4,096 pages takes 83 requests instead of over 4,096.

**Several sources.** Followers have different checkpoints. Making them agree on one needs a log marker and a pin on each. Instead, each sends a stripe of its own, and the receiver offers those pages to the primary source as local copies. That reuses the exchange of hashes, and a failed source costs only speed. Pages sent twice were 0.1 and 0.3%.

**The log during the transfer.** A learner restarts its log at the snapshot's index when the transfer begins, and marks its database unusable. That is the existing state of a damaged database, so a crash needs no new recovery. A voter does not do it: its old log and database may be what the cluster needs to elect a leader.

**One large replay batch.** 54 s of log change about 800,000 pages. At 38,000 reads/s beside the continuing load, we calculated 40 to 60 s. The applier sorts a batch by page, so a batch of up to 256 MiB of log reads almost sequentially: the learner read 300 to 460 MB/s.

**No throttling while a voter is spare.** A cluster of three still throttles for a learner that cannot gain, because one more failure would stop it.

**Pacing.** A source slows down while the leader's mean write latency is 20% above its earlier level. The first version could fall to a quarter of the rate, and it stayed near there because the leader was overloaded for its own reasons. Latency does not say who caused it, so the floor is now 62.5%.

## The rate on a shared disk

`quorate bench --shipments 2000000 --churn --duration 15s` on one 32-core machine, three alternating runs, 0 to 0.7 cores stolen. The second row also has the [larger batches](writer-headroom.md), which apply only to a long queue.

| Rate limit | Write p99 with all voters, ms | With a voter missing | Time to voter, s |
|---|---|---|---|
| 160 MiB/s | 5.2, 5.4, 4.4 | 7.1, 8.8, 8.8 | 4.3, 4.7, 5.4 |
| 80 MiB/s | 4.7, 4.8, 4.2 | 6.6, 5.9, 6.9 | 7.1, 8.2, 9.5 |

128 MiB/s is about the lowest rate that meets 6 s for each GB, and its floor is 80.

## Large databases

A wipe of 15.6 GB took 6.9 to 7.8 s for each GB. Goroutine dumps during a transfer of 130 MB/s showed three limits at once: the auxiliary sources waited for the rate limit, the receiver for its write steps in two thirds of the samples, and the primary source for its reads. Its three workers covered three consecutive groups, of which two needed no read.

From 4 GiB on, the default rate is now 192 MiB/s and the receiver writes in steps of 1 MiB. Every source looks 12 groups ahead. Together with [direct reads](batched-reads.md#result-at-full-size), the transfer fell from 84 and 87 s to 57 and 60, and the wipe to 5.0 and 5.3 s for each GB. The machines differed, and the changes were not measured separately. Stripes still have equal sizes, so the slowest source sets the pace.
