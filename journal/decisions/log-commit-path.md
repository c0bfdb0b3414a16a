# The log's commit path

Status: current

## Problem

Every acknowledged write waits for `fdatasync` on three nodes. The design study measured 161 µs in a zero-filled file and 387 µs after `fallocate`, on a 218 MB/s disk that five nodes share with their checkpoints. So the commit path should change no metadata and write few bytes. A restart must also be quick with 512 MiB of log, which takes 2.5 s just to read from that disk.

All figures below come from a 2-core virtual machine (Linux 6.18, ext4 without a journal) with a load average near 7. Variants alternate call by call, so differences mean more than absolute values. The 99th percentiles, 5 to 12 ms for every variant, measured only the load.

## How to write

A throwaway probe timed 1,500 writes of about 1 KB, each with `fdatasync`:

| File | p10, µs | p50, µs |
|---|---|---|
| Growing | 265 | 703 |
| Zero-filled with 4 KiB writes | 216 | 577 |
| Zero-filled with 32 KiB writes | 216 | 575 |
| Zero-filled with 256 KiB writes | 229 | 621 |
| Zero-filled with 2 MiB writes | 276 | 760 |
| `O_DIRECT`, 1 KiB | 221 | 537 |
| `O_DIRECT`, padded to 4 KiB | 213 | 455 |

The surprise is the 2 MiB row: the obvious way to fill a file was slower than not filling it. The likely cause, not profiled, is that the size of the first write sets the size of the page cache folio, and write-back then walks the whole folio. Spares are filled in 32 KiB writes.

`O_DIRECT` had the best median and the same p10, so under this load it may only have been sleeping less often. It was not adopted: padding makes a 1 KB group use 4 KiB of log, and learners would read the log from the shared disk instead of the cache. It is the next thing to measure on an idle machine.

The log recycles compacted segments, and zero-fills new ones only while it is still growing. A spare gets its final name and header in the background, so even a switch of segments is one write and one `fdatasync`; a test counts the operations. `BenchmarkPersist`, groups of 16 entries, two runs:

| | p50, µs |
|---|---|
| Growing files | 909, 1,019 |
| Prepared segments | 586, 692 |

The check that the file is still in place uses `statx` for the inode number only. Since Linux 6.13, reading a file's timestamps makes its next write update the inode. That is a precaution, not a measured gain.

## Compression

`BenchmarkCompression`, S2 over a group of synthetic freight entries with random keys:

| Entries | Raw bytes | Stored bytes | Time, µs |
|---|---|---|---|
| 1 | 287 | 248 | 0.4 |
| 2 | 568 | 310 | 0.7 |
| 4 | 1,131 | 436 | 1.0 |
| 16 | 4,433 | 1,294 | 2.9 |
| 64 | 17,513 | 4,431 | 9.1 |

At 16 entries it costs 2% of the study's `fdatasync` and saves 71% of the bytes. A single entry gains little, so payloads below 512 bytes stay raw. The writes of a group are merged before encoding, because the repeats are between entries.

## Opening

Each segment starts with a summary of all earlier state, so a start replays one segment. With 519 MiB retained and a warm cache (`BenchmarkRetained512MiB`), that took 0.18 s; decoding every record took 6.6 s. The price is that damage inside an older segment is found when it is read. Until then the node votes with the last index and term that it really acknowledged, which is safe.

Memory is one 16-byte index point per 32 KiB of log: 256 KiB for 512 MiB.
