# Data many times larger than the cache

## Problem

The targets name 50 GB against a 1 GiB cache, and the largest run had 3.8 GB. We looked for costs that grow with the data. All figures are single runs on a shared 2-core virtual machine; none is from 50 GB of real rows.

## The page table

`go test -run '^$' -bench LargeTable -benchtime 60x ./internal/storage -table-pages N` builds a table over almost empty pages and changes 16,000 uniformly chosen pages in each of 60 checkpoints.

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
