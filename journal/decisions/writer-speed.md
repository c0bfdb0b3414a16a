# Speed of the writer and the readers

Status: current

## Problem

Writes are serial, so 45,000 transactions per second leave 22 µs for each. The design study measured 38 µs with the stock VFS and 18 µs with pages in memory.

All figures are CPU time of the calling thread, from `go test -bench . ./internal/sql/engine`: 100,000 shipments, uniform keys, an `UPDATE` and an indexed `INSERT` per transaction. The 2-core machine had a load average of 10 to 50. Repeats of one binary differ by up to 2x, so only alternating runs are compared.

## Writer

Batches of 64, in µs per transaction, three alternating runs each:

| Change | Before | After |
|---|---|---|
| One transaction without a journal for the batch, instead of one with a journal per request | 22.1, 29.5, 32.5 | 17.4, 18.0, 21.9 |
| Skip needless truncations of the page cache | 21.7, 23.9, 28.2 | 17.3, 18.4, 21.8 |
| Transparent huge pages for the 64 MiB page cache | 17.3, 18.4, 21.8 | 15.4, 18.9, 19.3 |

A shorter series of five runs showed no gain for either of the last two changes, and an earlier, quieter one gave 14.3 to 15.6 µs with both against 16.5 to 23.7 µs with neither. The truncation gain is supported by a profile. The huge-page gain is within the noise. Batches of 8 cost 18 to 35 µs per transaction, because a commit has a fixed cost.

**Grouping.** The design proposed a savepoint per request. We did not build it: a savepoint copies each page on its first change, and it does not contain `OR ROLLBACK`, deferred foreign keys or FTS5's buffers. A real transaction per request has the right semantics, and grouping is an optimization over it. A failure discards the group, repeats it individually and suspends grouping until 4,096 requests in a row succeed, so frequent failures cost the individual rate and no more. Schemas with virtual tables or deferred keys are never grouped.

**Truncation.** We expected page copies to dominate. The profile instead showed 14% of Apply in `pcache1TruncateUnsafe`, called at each commit. B-tree balancing briefly gives a page the number of the lock-byte page, 262,145. The cache remembers that as its greatest number, and scans every entry when the commit truncates it to the database size. Our wrapper tracks the greatest page really created and skips the call.

Most of the remaining time is loads in b-tree searches, which [processor-cache.md](processor-cache.md) addresses.

## Readers

| Read | Version unchanged | New version every 10 reads | New version for every read |
|---|---|---|---|
| Shipment by ID | 3.2 to 6.3 µs | 3.3 to 6.2 µs | 5.4 to 11.8 µs |
| Its last events | 7.5 to 12.6 µs | 10.6 to 13.4 µs | 13.3 to 19.5 µs |

A reader pins a version only during a query, so an idle one holds nothing. It keeps its SQLite read transaction and page cache while the version is unchanged. Against a transaction per query, that gave 3.2, 3.4 and 4.4 µs instead of 3.8, 4.1 and 5.6 µs. A third of a point read is the copy of its leaf page from the store.

Readers are claimed by compare-and-swap through a per-processor hint. Long queries may hold three quarters of the readers, and those that compute without returning rows share half of the processors.

## Prefetching

When slow page reads take over half of the writer's time, up to 16 goroutines run the later entries of the batch on the previous version and discard the changes. With 500,000 shipments and a 32 MiB store cache, one run gave 62 µs of writer CPU per transaction without it and 58 µs with it, and wall time was worse: 180 against 262 µs. The machine had no idle core, which prefetching needs, so its gain is not yet shown. `go test -bench BeyondCache ./internal/sql/engine -shipments 500000` measures it.
