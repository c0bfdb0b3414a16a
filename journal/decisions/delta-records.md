# Delta records

Status: current

## Problem

In the 30-minute run five nodes wrote 206 MB/s, and the reference disk sustains 218. Most of it was checkpoints. That left no bandwidth for a faster snapshot, and no way to checkpoint more often, so a learner replayed from a checkpoint up to 15 s old. A freight write changes some tens of bytes in about one page, and a checkpoint stored 2.3 KB for that page and 4 KB for its table leaf.

## Options

| Option | Assessment |
|---|---|
| zstd on several threads | Not built. It saves 24% for five times the CPU ([page compression](page-compression.md)). |
| A longer interval | Not built. Four times the interval saves only 28% of the pages (below), and lengthens every replay. |
| Chains of deltas | Not built. They write the fewest bytes, but a miss would take any number of reads. |
| **One delta against the last full record** | A miss takes at most two reads. Table nodes are blocks too, so the same code shrinks them. |

Each delta repeats all changes since its base. If it grows by g bytes per checkpoint and a full record costs F, the cheapest cycle has sqrt(2F/g) checkpoints, after which the deltas add up to F. So each delta carries the running total, and no size threshold needs tuning.

A patch copies from any offset of the base, because an insert into a B-tree page shifts the cell pointers. The base is read from the segment, usually from the kernel's cache; keeping it in memory would double the cost of a dirty page.

## Measurements

`go test -run '^$' -bench FreightCheckpoint ./internal/node/statemachine -shipments 5000000`, with `-checkpoint-writes` set to the interval at 8,000 writes/s. 1.9 GB, one run each on a shared 2-core virtual machine. CPU is thread time.

| Records | Interval | Writes | Pages per write | Bytes per write | Of those, cleaning | Checkpoint CPU per write |
|---|---|---|---|---|---|---|
| Full (9ede48b) | 8 s | 1.0 million | 0.70 | 2,229 | 388 | 12.4 µs |
| Deltas | 8 s | 1.0 million | 0.70 | 257 | 0 | 7.9 µs |
| Deltas | 2 s | 1.0 million | 0.97 | 406 | 0 | 13.0 µs |
| Deltas | 2 s | 4.8 million | 1.07 | 614 | 72 | 16.1 µs |
| Full, uniform keys, 96 MiB cache | 1 s | 0.4 million | 1.54 | 6,198 | 1,442 | 29 to 31 µs |
| Deltas, the same | 1 s | 0.4 million | 1.54 | 499 | 0 | 22 µs |

Short runs favour deltas, because every base is new. The longest stands for ten minutes and gives 4.9 MB/s per node. Cleaning ran in only part of it, so the steady state is somewhat higher.

The default interval went from 8 to 2 s, and the snapshot rate from 128 to 160 MiB/s: 168 MB/s for the transfer and 25 for five nodes' checkpoints leave 25 for their logs.

## Costs

- A miss on a page with a delta takes two reads.
- A snapshot carries full records, so that its protocol is unchanged. The source compresses each page that has a delta; after the longest run an export took 8.1 µs of CPU per page.
- If a corrupt delta is overwritten, its base is unknown and stays counted as live. That retains one segment until the next snapshot. Failing the checkpoint instead would stop a standalone node whose data is intact.

## Other ways to shorten a catch-up, not built

| Option | Reason |
|---|---|
| Fill the receiver's cache from the transfer | The first 32,000 writes on a cold cache miss 0.8 pages each, at 5 to 10 µs. The cache holds half of 2 GB, so the estimated gain is below 0.4 s. |
| Send the log during the transfer | The leader may send 256 KiB per 5 ms tick, several times what the learner applies. |
| A transfer rate that rises until latency does | On a disk with a bandwidth cap it finds the cap by reaching it, in every transfer, and the log's `fdatasync` waits each time. |

## Do the tests notice mistakes?

The model and crash tests now write similar pages, and compare each segment's live bytes with a walk of the table. Five conditions were removed one at a time: counting a new base, releasing an old one, keeping the base in an import, verifying a patched block, and cleaning a base. No test noticed the last, so `TestCleaningFreesSegmentsThatHoldOnlyBases` was added.
