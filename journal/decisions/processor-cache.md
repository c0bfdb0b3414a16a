# The writer and the processor's cache

Status: current

## Problem

Uniform writes reached 42,000 to 51,000 per second, and twice PostgreSQL's rate needs about 60,000. A profile of the leader showed the apply goroutine busy all the time.

`go test -bench 'Apply$/batch=256' ./internal/sql/engine -shipments 1000000` took 16.6 µs per transaction, and 7.9 µs with 300 shipments. Half of the time was therefore memory latency, in chains of dependent loads:

| Share of Apply | Chain |
|---|---|
| 15% and more | Binary searches in pages that the processor had not seen recently |
| 13% | SQLite's page cache, whose hash chains and LRU list run through headers 4 KiB apart |
| 11% | Page copies to and from the store |
| 9% | The store's hash table |
| 4% | The idempotency index |

## Method

Figures are thread CPU time on a shared 2-core machine, where one binary varied from 9 to 19 µs within minutes. Variants therefore alternated inside one process, and each figure is the median ratio over 10 to 200 rounds. Differences below 4% are within the noise. The rejected variants were switches of a few lines in that experiment, and are not in the history.

## Changes

| Change | Its own gain | Kept |
|---|---|---|
| SQLite's page cache at 4 MiB instead of 64 | 11% | Superseded |
| The same with prefetching | 17% | Superseded |
| `bufferPool` instead of SQLite's page cache, with groups of 96 dirty pages, without prefetching on a hit | 13% | Yes |
| With it, committing a group at 96 dirty pages instead of at the end of the batch | 9 to 10% | Yes |
| With it, prefetching a whole page on a hit if 100 fetches have passed since its last | 11 to 14% | Yes |
| The same after 30 or 600 fetches | 11 to 12%, 7 to 8% | |
| Prefetching the next commands and their idempotency slots | 0 to 3% | Yes: on a real node, another core wrote the commands |
| Consecutive store buckets for consecutive pages; huge pages for both hash tables; one allocation for many results; prefetching the next evicted key | Not separable from the noise; each addresses 2 to 4% of a profile, the last by analogy | Yes |
| A pool of 4, 8, 16 or 64 MiB | None | 8 MiB, which saves 56 MiB |
| Groups of 48 or 24 dirty pages | 0%, -5% | |
| Non-temporal copies to the store | 0 to 4% | No |
| Prefetching the store's frame before a read | 1% | For the readers, below |
| Prefetching the store's next free frame | None | No |
| Profile-guided optimization | 2% on writes, 3 to 6% on scans, for 91 s of compile time for the engine alone | No |

`bufferPool` keeps its index in Go arrays of 16 bytes per page. A page enters its main segment only if it misses twice within about 1,024 misses. Other pages pass through 128 buffers, which stay in the second-level cache. Small groups then copy each dirty page to the store while the page and its store frame are still there. We had assumed that larger groups are always cheaper.

Four alternating runs of commit 9ede48b and of all kept changes, in µs per transaction:

| Before | After |
|---|---|
| 14.9, 14.6, 14.5, 15.3 | 10.0, 10.0, 9.3, 10.0 |

On 32 cores, five nodes then served 60,000 to 66,000 uniform writes per second (dd62815, a busy host). The apply goroutine was still always busy, and 98% of it was `Engine.Apply`.

Readers use the pool too. With a new version every 10 reads, in three alternating runs:

| Read | Before | After |
|---|---|---|
| Shipment by ID | 3.3, 3.5, 4.5 | 3.2, 3.3, 3.1 |
| Its last events | 8.7, 9.0, 8.6 | 8.7, 6.9, 7.7 |

Decoding on another goroutine was not built: it is 2.5% of the time, and the writer would then miss on the decoded values.

## Readers across versions

A reader discarded its whole cache at each of over 1,000 versions per second. In a profile of the leader, copies were 20% of a read, the store's hash table 12% and starting the transaction 10%.

The store now remembers the written pages of its last 256 versions, and a reader discards only those. SQLite still sees a changed file, so FTS5 reloads its own caches. A truncation, a snapshot, a spilled transaction or more than 4,096 changes discard everything.

Cumulative gains for skewed point and event reads, 100 alternating rounds:

| Change | 20 reads per version | 3 reads per version | Pages copied per read |
|---|---|---|---|
| None | 7.7 µs | 7.9 µs | 3.0 and 4.3 |
| No copy of a whole page for the change counter or the engine's state | 2% | 3% | 2.9 and 4.0 |
| Keeping unchanged pages | 4% | 7% | 1.0 |
| Prefetching a store frame's block with its header | 6% | 16% | 1.0 |

We expected far more. Two series with a shorter warm-up gave 2 to 10% in total, and with the processor's caches flushed between versions the gain was at most 3%: a kept page is as cold as the store's. One core cannot show the cost of cache lines that the writer's core holds, and the gain on many cores is not measured here.

Reading the store's frames in place was not built. SQLite can only address its own linear memory, and the store recycles a frame without waiting for readers.

## Determinism

The isolated connection keeps SQLite's own page cache, because its allocations count toward limits that decide results. One test compares the files that the two caches write. Another compares the pages after a large batch with a digest from commit 9ede48b.

## A wrong guess

The cluster's writes were 10% slower at 0c6c0f2 than at the tag `baseline`, and we suspected the work meters. The engine benchmarks of `baseline` and 9ede48b, run at once on one core, gave 13.0, 12.1 and 10.9 µs against 13.0, 11.9 and 10.6 µs. The cause is outside `Engine.Apply`, or appears only with many cores.

## Scans

`go test -bench Scan ./internal/sql/engine`, for each of a million rows:

| Case | CPU time | Where |
|---|---|---|
| Sum of a column | 0.09 to 0.12 µs | 38% in the interpreter, about 11% in the function meter |
| Join on a text key, then GROUP BY | 1.2 to 2.0 µs | 40% in two b-tree searches, 25% in the sorter, 21% in the interpreter; fetching pages is 5% |
| CREATE INDEX on a text | 1.0 to 1.9 µs | 40% in the sorter, 20% in copies, 4% in system calls |

The report of `quorate bench wide` is slow because of SQLite's plan, a nested loop and a sort on one thread. The interpreter's time is spread over 435 machine instructions with no hot spot. Nothing that we tried helped. Least and median milliseconds of seven alternating runs:

| Variant | Index | Report |
|---|---|---|
| Unchanged | 990, 1,447 | 1,222, 1,462 |
| Prefetching the next records in the sorter's comparators | 1,029, 1,359 | 1,352, 1,690 |
| The same with huge pages | 945, 1,353 | 1,396, 1,840 |
| Sorted runs of 1 MiB instead of 4 for readers | | 1,253, 1,656 |

A 100 KB row takes 32 µs in the engine, mostly copies from cold memory.
