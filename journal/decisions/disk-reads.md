# Keeping the writer off the disk

Status: current

## Problem

With data four times the memory, a uniform freight write misses one or two pages. The single writer read them one after another, which limited five separate machines to 1,500 to 1,800 writes/s. The rated load is 8,000.

## Conditions

Six virtual machines of 4 cores; 40 million shipments, 15.6 GB; 12 of each server's 16 GiB filled by a tmpfs file; a cache of 2,048 MiB, and 1,536 in the last step. The network is a user-space tunnel that takes a quarter to a half of a core on the leader. Processors differ between nodes. One run of

```sh
quorate bench --url URL --shipments 40000000 --mix uniform-writes --rate 8000 --duration 450s --report-seconds 5
```

covers every row below and in [catch-up](catch-up.md). We replaced the servers' binary twice under the load, and a throwaway patch switched single changes off. **Most of that run was overloaded, and 14.5% of its requests timed out.** The audit passed: 3,098,881 acknowledged writes, none lost, five equal replicas. With 0.16 GB, the same machines had a p99 of 29 ms.

## Roofline

A similar virtual disk, on the development machine, serves 10,000 serial reads of 4 KiB a second, 38,000 concurrent ones, and 780 MB/s in reads of 256 KiB. So a request costs as much as 20 KB, and reads are merged across gaps of up to 16 KiB.

| For one write | Device reads | Bytes read | CPU | Limit |
|---|---|---|---|---|
| Leader | 1.9 | 11 KB | 287 µs | 11,000 writes/s were measured, with 82% of 4 cores busy |
| Follower | 1.0, early in the run | 6.5 KB | 131 µs, averaged over transfers too | About 30,000/s |
| Follower that is one of three snapshot sources | Not counted | 55 MB/s more | About 0.5 cores more | The rate limit |

Of the leader's 287 µs, 58 submit reads, 85 are the rest of pre-execution, 31 the writer, 12 patches, 45 checkpoints and about 45 the client protocol. The limit is the leader's CPU, not its disk.

## Steps

| Step | Writes/s in 5 s periods | p99 of those periods | Stolen from the leader |
|---|---|---|---|
| Serial reads | 1,480 to 1,800 | Over 5 s | 3 to 4% |
| Pre-execution | 3,500 to 10,800, usually below 8,000 | 0.7 to over 5 s | 0 to 15% |
| And a spinning mutex | 4,600 to 8,100 | Over 5 s | 1 to 2% |
| And reads that yield | 8,000; 11,000 while clearing a backlog | 66 to 121 ms | 1 to 3% |
| The same binary without yielding | 7,800 to 7,900 | 246 to 344 ms | 0 to 1% |

**The target of 1.5 times the in-memory p99 is missed: the ratio is 2.3 to 4.2.** Release 0.2.0 had 86 to 124 ms in an earlier run. We did not find the largest load at which the target holds.

**Pre-execution.** The caller's goroutine runs the write on the latest version, rolls back and only then queues it. That needs no handoff, and cached writes pass uncached ones. Two options were not built. Aborting on the writer at the first miss discards its whole group. Running only the searches would be cheaper, but omits the siblings that a page split reads. Pre-execution doubles a write's CPU, so it starts only when the writer makes 32 device reads in 250 ms, and stops now and then to see whether it still would.

**The mutex was a wrong guess.** A goroutine dump showed 55 goroutines at the store's mutex while 30% of the CPU was idle. A mutex without ownership handoff emptied that queue and gained nothing that we could see. We kept it, but its gain beside the next change is not measured.

**Yielding reads.** The cause was that a goroutine in `pread` keeps its processor until the runtime's monitor takes it, so four reads stopped the whole process. A small read now starts with `RWF_NOWAIT` and yields up to three times before it blocks. Under load the data has arrived by then.

**Merged reads hurt checkpoints.** The leader read 150 MB/s during checkpoints and 85 otherwise. We attribute the difference to gaps: a checkpoint rereads records that the kernel has, and merging them fetched what lay between. Checkpoints now skip less than one kernel page, and spread their CPU over three quarters of the interval. Neither change has run on separate machines.

## Scans and followers

In simulated time, a cold scan of 4,096 pages waits for 167 reads instead of over 4,096. On the separate machines, `count(*)` read the device at 310 MB/s. Detection is in the store, so queries, jobs and backups all get it.

Followers load each batch's pages with one `fadvise` for each extent, instead of up to 32 goroutines. Storing patches without reading was not built: it needs chains of deltas, postpones the hash check, and leaves cold the cache from which followers serve reads.

Patches never touch most interior pages, so a follower walks those in the background. We rejected a list of hot pages from the leader: by calculation, each of 20,000 interior pages is used twice in 4 s, too rarely for sampling to find it before the follower evicts it. The walk's gain in a failover is not measured.

## Not solved

A query on an event loop still blocks that loop's other connections during a device read.
