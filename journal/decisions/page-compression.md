# Page compression

Status: current

## Problem

Replacing a node with 2 GB within 15 s, on a shared disk of 218 MB/s, needs compressed pages. But each cache miss decompresses a page, often on the serial writer.

## Measurements

Each of the 91,678 pages of the freight database was compressed by itself (`BenchmarkCompression` in commit 1020880). Times are thread CPU on a loaded 2-core virtual machine. The last column is calculated.

| Compressor | Bytes per page | Compress | Decompress | 2 GB at 128 MiB/s |
|---|---|---|---|---|
| None | 4,096 | | | 14.9 s |
| s2 | 2,345 | 7.8 µs | 3.0 µs | 8.5 s |
| s2, better | 2,256 | 12.9 µs | 3.4 µs | 8.2 s |
| zstd fastest, raw literals | 2,106 | 24.3 µs | 4.3 µs | 7.7 s |
| s2, then Huffman | 1,978 | 25.2 µs | 12.8 µs | 7.2 s |
| zstd fastest | 1,782 | 40.1 µs | 12.6 µs | 6.5 s |
| zstd default | 1,770 | 91.9 µs | 13.0 µs | 6.4 s |

A wrong guess: s2 followed by Huffman coding was meant to give most of zstd's ratio at half its cost. Huffman decoding turned out to be most of that cost on 4 KiB blocks. A shared dictionary was not tried, because nodes with different dictionaries could not exchange records unchanged.

## Decision

s2 is the default. zstd would add 10 µs to each miss, half of the writer's budget per transaction, and limit a flush to about 100 MB/s of pages on its one thread. It saves 24% of the bytes, or 2 s of a 2 GB transfer, so it remains as `storage.Options.UseZstd` for hosts where the disk is the limit. Records identify their own encoding, so nodes may differ in this setting.
