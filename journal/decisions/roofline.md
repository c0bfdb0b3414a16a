# Roofline

Status: current

These limits were computed from the first profiles of the running system, not before it was built.
`docs/performance.md` has the current throughput.

| Resource | Cost | Limit on 32 cores |
|---|---|---|
| CPU for a read | 37 µs on the leader, 16 µs in the generator | 600,000 reads/s with every core busy |
| Serial writer | 11.6 µs skewed, 15.3 µs uniform, without sockets, keys or checkpoints | 86,000 and 65,000 writes/s |
| Mixed load | 49 µs on the leader, 17 µs in the generator, 12 µs on four followers | 410,000 requests/s |
| fdatasync | 180 µs, shared by a batch | Bounds latency, not throughput |
| Disk | 2 KB for each skewed write on five nodes together; 53 bytes on each node are log | 110,000 writes/s on a 218 MB/s disk |
| Peer network | 238 bytes for each write and follower | 130,000 writes/s at 1 Gbit/s |

The comparison runs reach about 75% of the read and mixed limits and 65 to 80% of the writer's.

- **Reads.** Socket calls are 40% of the leader's time and SQLite 28%. The same read costs 3 to 6 µs
  in SQLite alone and 10 µs here, which we attribute to cache misses across cores. The next step is
  fewer system calls for each response.
- **Writes.** One thread applies them, while about 20 cores are idle. Only applying transactions in
  parallel would change that much.

## Attempts

| Attempt | Its own gain | Entry |
|---|---|---|
| Page store instead of WAL | A third less writer CPU, 2.3 times the reads for each CPU second | [page store](page-store.md) |
| Engine steps | Listed there | [writer speed](writer-speed.md) |
| Own page cache, small groups and software prefetching | A third less writer CPU on uniform keys | [processor cache](processor-cache.md) |
| fasthttp | 59 to 41 µs for each request | [HTTP](http-interface.md) |
| Event loops | 20 to 40% more reads; none on the mixed load | [event loop](event-loop.md) |
| Replicating effects | A third to a half fewer writes; removed | [statements or effects](statements-or-effects.md) |
| Statement IDs in the log | Not built: compression already reduces 238 bytes to 53 | |
| Prefetching for the writer | 4% with misses served by the kernel's cache, which is within noise. Kept for real disk misses, which we did not measure | [writer speed](writer-speed.md) |

## After release 0.1.0

| Attempt | Its own gain | Entry |
|---|---|---|
| The writer's pages in the processor's cache | A third less writer CPU | [processor cache](processor-cache.md) |
| Delta records | A fifth of the checkpoint bytes, at a quarter of the interval | [delta records](delta-records.md) |
| An HTTP connection loop with pooled state | 28.9 to 23.5 µs for each read on 2 cores | [allocation](allocation.md) |
| 24 or 28 loops instead of 20 | None | [event loop](event-loop.md) |

The writer alone now costs 9.3 to 10 µs, a limit of about 100,000 uniform writes/s. The comparison at 35f01d8
reaches 60% of that, 80 to 89% of the read limit and 75% of the mixed limit.

## Why pgbench disagreed

At b03a258 pgbench gave ratios of 1.6 to 2.6, all below target, and we suspected its key distribution. The
main fault was in our use of it. Its threads prepare each statement of each connection with a blocking call, inside
the timed period. With 2,000 connections that took much of a 4 s run, and PostgreSQL is best with far
fewer. We now discard a warm-up, and at 35f01d8 pgbench's figures for Quorate are within 14% of the generator's.

A fixed warm-up of 4 s failed too: PostgreSQL needs nearly 9 s to accept 2,000 connections.
