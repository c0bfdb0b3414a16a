# Data many times larger than the cache

Status: current

## Problem

The targets name 50 GB against a 1 GiB cache, and the largest run had 3.8 GB. We looked for costs that grow with the data. Except in the last section, all figures are single runs on a shared 2-core virtual machine; none is from 50 GB of real rows.

## The page table

`go test -run '^$' -bench LargeTable -benchtime 60x ./internal/storage/pagestore -table-pages N` builds a table over almost empty pages and changes 16,000 uniformly chosen pages in each of 60 checkpoints.

| Pages | Stands for | Bytes per changed page, 9ede48b | With [delta records](delta-records.md) | `Open` | Go heap |
|---|---|---|---|---|---|
| 500,000 | 2 GB | 545 | 139 | 9 ms | 4.4 MiB |
| 12,200,000 | 50 GB | 3,211 | 287 | 6 ms | 4.3 MiB |

At 50 GB the table would have cost more than the pages, as [the page store's entry](page-store.md) predicted. These stores have few segments. By calculation, real data has about 900 at most, which is 900 descriptors and 11 KB of manifest. The log of a 5-minute transfer is 127 MB at 53 bytes per write, an eighth of `--max-log-mib`.

## Replay on a cold cache

Evicting the kernel's cache gave no usable timing at a load average of 9. `BenchmarkFreightCheckpoint -read-latency 2ms` instead delays each read by so much that elapsed time counts serial reads.

| Change | Microseconds per write, before | After |
|---|---|---|
| Prefetching starts inside a batch: first 8,000 writes | 1,897 | 406 |
| The same, first 32,000 writes | 536 | 378 |
| A flush uses eight goroutines after 1 s | 2,704 to 2,900 | 812 to 1,268 |

The prefetcher decided only between batches. A learner's batch has 2,000 entries, so the first one and every seventeenth took all their misses serially. What remains is 0.2 serial reads per write. Scaled to a disk with 100 µs reads, that is 20 µs beside 20 to 30 µs of CPU, or 20,000 to 25,000 writes/s. The database was freshly loaded; with a delta on every page the reads would double.

Two guesses at the remainder were wrong: 48 workers instead of 16 gave 527 µs, and letting them allocate pages gave 570. We suspect page splits that only an earlier write of the same batch causes, which the workers cannot see.

A flush reads the previous record of each page, which made it the next limit. It stays on one goroutine at first, so that the usual short checkpoint takes one core.

## A writer that outruns the disk

No frame becomes clean before a flush ends, so the writer filled 7/8 of the cache and then waited for the rest of the flush. Commits now receive the frames between 11/16 and 13/16 in proportion to the flush's progress. In `TestWriterThatOutrunsDiskIsSlowedGradually`, in simulated time, the longest commit fell from 121 to 16 ms and the total stayed at 1.19 s. The writer can still wait for the cleaning and the manifest that follow the pages, and one transaction larger than the cache waits as before.

## Left as it is

- **The mutex.** In a one-thread profile, locking and frame allocation were 9% of a 4.7 µs miss. At 100,000 misses/s it would be held 4% of the time. Contention on many cores is not measured.
- **A restored node verifies all of its pages.** That is linear in the data, on four threads and overlapped with the transfer. Trusting the table instead would let a damaged image become a voter.

## Scrubbing

Most of 50 GB is rarely read, so damage could accumulate on several nodes and first appear when a snapshot needs the page. Each node now verifies its table and pages at 4 MiB/s, which takes 3.3 hours for 50 GB. It pins a checkpoint for one group at a time, because a pin for the whole pass would retain hours of garbage. It bypasses the page cache, where an intact copy would hide the damage, but not the kernel's: direct reads would cost up to 2,000 disk operations a second.

## Five nodes with up to 11.6 GB

`quorate bench failover --shipments N --trials 2 --scenarios restart,reboot,kill,wipe` at 6f6fc3f and the rated load, one run of each size, each on a new 32-core virtual machine. The smallest had nine restarts, nine wipes and no leader kill, so that it lasted as long as the largest; its percentiles are therefore not comparable. No request failed, and every audit passed.

| Data (million shipments) | 1.9 GB (5) | 7.7 GB (20) | 11.6 GB (30) |
|---|---|---|---|
| Measured time | 117 s | 87 s | 125 s |
| Wipe to voter, median | 9.4 s | 35.0 s | 53.7 s |
| Of which the transfer | 6.6 to 6.9 s | 26.5 s | 40.3 s |
| Restart, reboot to voter, worst | 1.1 s, not run | 0.7, 1.9 s | 0.7, 1.5 s |
| Stall when the leader is killed, worst | not run | 38 ms | 50 ms |
| Read p99, write p99 | 2.6, 6.9 ms | 3.7, 9.9 ms | 4.5, **10.6** ms |
| Peak RSS: leader, largest follower | 1.90, 1.53 GB | 2.12, 1.61 GB | **2.39**, 1.65 GB |
| Cores taken by the host | 0.04 | 0.2 | 1.1 |

A wipe costs 4.5 to 4.8 s per GB, which extrapolates to 3.8 minutes at 50 GB. The transfer ran at its rate limit each time. The kernel cached all files and the device served no reads, so these runs say nothing about data larger than the host's memory.

**The write p99.** The largest run had seconds with a write p99 of 23 to 67 ms and 60 to 310 MB of extra disk writes. Our first guess, that all nodes zero-fill log segments at once, was wrong: a segment has 8 MiB. The bursts began 600 s after the build and lasted as long as the build had. The machine image sets `vm.dirty_expire_centisecs` to 60000, and the smallest run showed a constant 821 MiB of dirty pages, so the kernel was probably writing the build's files. The 7.7 GB run followed a `sync` and had no burst, but it also ended before 600 s, so it is no proof. The two seconds with a leader kill had a p99 of 60 to 96 ms in both runs.

**The leader's memory.** We suspected a structure that grows with the data or with a learner's lag. Heap profiles at 1.9 and 7.7 GB show none. Both have 40 MiB of idempotency index, 25 to 30 MiB of commands and 14 MiB of frame headers, in sampled totals of 120 and 148 MiB. RSS rose for a minute because the collector lets the heap reach five times its live size; at 7.7 GB its goal was 617 and then 627 MiB. The further 0.27 GB at 11.6 GB was not profiled. Additional readers during the host's stalls could explain it: there are at most 256, each with a 4 MiB cache.

We changed no code as a result.

A repeat with 11.6 GB at 35f01d8 has no verdict. Loading took 610 s on a busier host, and the run's limit of 870 s ended it during the audit. Its eight trials had finished, with stalls of at most 60 ms. A run with 9.7 GB then fitted the limit and passed; it is in `docs/performance.md`.
