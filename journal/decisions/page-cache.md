# Versions and the page cache

Status: current

## Problem

Sixteen threads read about 3 million pages a second, mostly the same few B-tree roots, while one writer commits up to 5,000 versions a second with a budget of 20 µs per transaction. Memory must stay bounded under a long reader and under a transaction larger than memory.

## Options

| Option | Result |
|---|---|
| Sharded map with read locks or reference counts | Not built. Every reader would write to the cache line of the root page's shard. |
| Persistent radix tree per version, on the Go heap | Not built. About 800 bytes of path copies per page is 120 MB/s of garbage at peak, and evicting a page means updating every version that shares it. |
| One hash table of frames, each valid for a range of versions | Chosen. |

A reader finds the frame whose range has its version, copies it, and checks that the frame's generation did not change. It writes nothing shared, and the writer can recycle a buffer at once, with no epochs or hazard pointers. Buffers are outside the Go heap. One mutex covers writes and misses; its behaviour with many cores missing at once has not been measured here.

Three requirements turned out to be one operation. A flush gives a version its own page table on disk, after which its frames can be evicted. A checkpoint is a flush plus a manifest. An old reader is a flushed version. A large transaction is a series of flushed versions that are never published.

## Measurements

`go test -bench . -cpu 1 ./internal/storage/pagestore`, one run on a shared 2-core virtual machine, 80,000 pages. Misses were served by the kernel's cache.

| Operation | All cached | Data ten times the cache |
|---|---|---|
| Read one of 8 hot pages, beside a writer | 0.13 µs | |
| Read a uniformly random page | 1.2 µs | 11.8 µs |
| Read and write three random pages, commit | 7.9 µs, 1 allocation | 114 µs, with the writer doing every flush |

## Page faults on the writer

The first write to a buffer faults, and the cache takes minutes of load to fill, so a new node pays this throughout its catch-up. Writer thread CPU per page, three alternating runs of `BenchmarkWriteToUntouchedCache`:

| Variant | µs per page |
|---|---|
| Plain mapping | 5.0, 4.9, 4.5 |
| `MADV_HUGEPAGE` | 20.8, 13.5, 8.7 |
| `MADV_POPULATE_WRITE` from another goroutine, 8 MiB ahead | 1.2, 1.5, 1.2 |
| Both | 1.5, 1.5, 1.2 |

Huge pages were the first guess and made it worse, probably because a free huge page is often memory that the hypervisor has not backed yet. Populating ahead saves 3.5 µs per page by itself and is the only one kept.

## Do the tests notice mistakes?

Eight safety conditions were removed one at a time: two conditions for extending a frame's range, the merging of truncations, the purge after a rolled-back spill, two syncs, the table pin during a miss, and the generation check. The model, crash and concurrency tests caught the first seven. Without the generation check they still passed, because their readers spent too little time copying. `TestReadDetectsFrameThatIsRecycledDuringCopy` was added for it and failed in three of three runs without the check.
