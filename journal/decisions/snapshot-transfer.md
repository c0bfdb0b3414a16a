# Snapshot transfer by page hashes

Status: current

## Problem

Four cases need another node's data: an empty disk, an old disk, a broken transfer and a corrupt page. The source can change between attempts, and replicas are not provably byte-identical.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Copy the segment files | It also copies garbage, reuses nothing, and can resume only from the same checkpoint of the same source. |
| Send the pages changed since an index | It assumes byte-identical replicas. If that is ever false, the result is a corrupt B-tree with valid checksums. |
| Compare Merkle subtrees | It saves hashes, which are only 0.2% of the data each way, and cannot skip verifying local pages. Skewed writes change nearly every leaf anyway. |
| The receiver sends the hash of each verified local page | One exchange covers all four cases: a page that is missing or corrupt has hash 0, and a page from a broken attempt is a local page. |

The receiver builds a new page table, so the exchange also repairs table nodes. The cost of having no resume offset is that a retry reads and verifies everything that it already has.

## Measurements

`go test -run '^$' -bench . -benchtime 1x ./internal/storage/snapshot -transfer-mib 2048`: both ends in one process over loopback, unpaced, with 16 MiB caches and synthetic pages that compress to 43%. One run each on 2 cores at a load average above 20, so elapsed time is mostly waiting for a core.

| Pages | Receiver | Received | CPU, both ends | Elapsed | Peak resident memory |
|---|---|---|---|---|---|
| 205 MiB | empty | 89 MiB | 0.83 s | 2.2 s | 45 MiB |
| 2,048 MiB | empty | 889 MiB | 7.7 s | 20.5 s | 80 MiB |
| 205 MiB | identical | 0.45 MiB | 0.30 s | 0.9 s | 45 MiB |
| 2,048 MiB | identical | 4.5 MiB | 2.5 s | 6.6 s | 80 MiB |

CPU is linear in the data. The memory figure includes three stores' caches, which fill with table nodes at the larger size, and the benchmark's model of 8 bytes per page; the transfer's own buffers are a fixed number of groups.

7.7 s of CPU would not fit in 6 s on one thread. Each end therefore verifies four groups at a time, and with idle cores the rate limit should decide: see `page-compression.md` for the freight data.
