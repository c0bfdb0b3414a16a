# A page store instead of SQLite's WAL

Status: current

## Problem

The design study measured 12.1 KB of disk writes per freight transaction in WAL mode. At the rated load, five nodes would write 480 MB/s to a disk that sustains 218 MB/s and also carries the Raft logs. The Raft log is already a redo log, so the WAL adds no durability.

## Comparison

Commit 1020880 has the benchmark, `internal/storage/pagestore/comparison`; commit 30e45d9 removed it. It ran 192,000 freight write transactions, 16 per commit, on one million shipments (358 MiB), beside two readers whose 768,000 answers were all checked. A background thread checkpointed every 8 s. Both sides used the same SQLite build; the page store had a minimal VFS, not the engine's. WAL used `synchronous=NORMAL`.

One run each, on an overloaded 2-core virtual machine (load average 5 to 11). CPU figures are thread time.

| | WAL, passive | WAL, restart | Page store | Page store, 40 MiB cache |
|---|---|---|---|---|
| Writer CPU per transaction | 69.9 µs | 47.6 µs | 31.6 µs | 38.9 µs |
| Checkpoint CPU per transaction | 1.6 µs | 4.3 µs | 3.4 µs | 8.9 µs |
| Bytes to disk per transaction | 9,456 | 10,065 | 600 | 2,612 |
| Reads per second of reader CPU | 21,600 | 26,800 | 62,400 | 46,800 |
| Longest write batch | 203 ms | 765 ms | 91 ms | 992 ms |
| Final WAL size | 1,649 MiB | 835 MiB | | |
| Elapsed, for a schedule of 24 s | 141 s | 77 s | 47 s | 37 s |

No variant kept the schedule, which limits what the table shows:

- Batch and elapsed times include waiting for a core, and the competing load varied between runs.
- Checkpoints kept their schedule and stopped after 24 s, so they covered only part of the transactions. Checkpoint CPU and bytes are therefore too low in every column. Scaling by elapsed time gives about 1,200 bytes for the page store; the design study's 1.6 KB times the compression ratio gives about 900.
- The 40 MiB cache filled with dirty pages six times, and the writer waited for the disk. Data nine times the cache cost only 7 µs per transaction, with misses served from the kernel's cache, but the cache must hold the pages that change during one checkpoint.

The page store stays. It writes about an eighth of the bytes even after that correction, and reads cost less than half. The WAL grew for as long as nothing restarted it.

## Layouts considered

These were rejected by calculation and not built.

| Option | Reason |
|---|---|
| Overwrite pages in place, with a double-write file | Each page is written twice, uncompressed, and a snapshot or old reader needs a further copy. |
| Append-only pages with a flat table in memory | 16 bytes per page is 200 MB at 50 GB, for each pinned checkpoint, and must be loaded at start. |
| Clean one victim segment at a time | It needs a key in each record, and one segment's pages touch nearly every table leaf. A sweep in key order rewrites each leaf once per cycle. |

The chosen layout is in `docs/internals/storage-format.md`. Its known cost: at 50 GB, most changed pages have a table leaf to themselves, so a checkpoint should write two to three times the bytes of its pages ([measured and reduced later](large-data.md)). In the cleaning test, segments stay below 2.5 times the live bytes.

## A bug that the crash tests found

The test clones the disk before each of 150 write, sync, rename and delete operations, as a killed process and as four power failures, and recovers from each. The failure came only in a further step: recover, write one more checkpoint, lose power again.

After a kill, `Open` took a segment's size from the file, including a tail that was never synced. The next manifest recorded that size, the power failure shortened the file, and `Open` set an intact store aside as damaged. Sizes now come from the manifest. Testing one crash per run would not have found it.
