# The first touch of memory

Status: current

## Problem

With clients spread over the nodes, the p99 was worse than in 0.3.0: 18 / 23 ms against 7.2 / 11. Nodes stalled for 4 to
10 ms, in phases of seconds. Our first guess was the growth of the Go heap, because the cache's index raises its goal to
2 GB, and `GOGC=37` halved the p99 in two runs. **The heap was the wrong memory.**

On the 32-core virtual machine, writing 24 GB of new memory took 122 s of CPU time. That is 20 µs for a small page, so
**10 ms for a huge one**, in which the processor does nothing else. Small faults disappear in the median. Four structures
took huge ones on the request path:

| Memory | Who took the fault |
|---|---|
| The index of idempotency keys, 48 huge pages at random | A follower, while it held the lock that applies commits; a leader's writer. Every forwarded write has a key, hence the link to spread clients |
| The cache's headers and buckets | Anyone, under the store's mutex |
| The writer's SQLite memory | A new leader's first writes |
| The cache's pages, once misses overtook the 8 MiB that were populated ahead | Readers |

## Options

Single runs of 4 to 6 s with TLS and spread clients, on a host that stole 0.5 to 1.4 cores:

| Option | Read p99, ms |
|---|---|
| Before | 4.9 |
| Small pages everywhere but in the cache's pages | 15 to 18 in five runs: every 100 ms, 800 keys touched up to 1,600 new pages under the lock |
| **The same, but the key index has huge pages that a goroutine populates at the first key** | 3.8 and 5.0, and once 27 with 1.5 stolen cores |

The host hides the gain in these figures. The evidence is in the timed steps: indexing keys then took at most 1 ms, and
on a quiet host the phases were gone. The p99 there is in [the request path](request-path.md#attributing-slow-requests).

The cache is now populated 14 MiB ahead, and while that lags, single pages from the kernel's cache are not kept. It uses ordinary faults, because
`MADV_POPULATE_WRITE` holds the lock that every `mmap` and `mprotect` needs. Those two changes and the small pages for the
headers and the writer have no measured gain of their own. Saturated writes were 78,000/s afterwards and 80,000 before, on
different hosts.

The index stays on the heap: it makes collections rare.
