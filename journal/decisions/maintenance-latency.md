# Latency beside maintenance

Status: current

## Problem

Beside a job or a backup, the p99 may be at most 1.5 times the baseline, and no write may wait 50 ms. 0.3.0 had
[up to 4.8 times and 92 ms](online-jobs.md#measurements).

All runs used `quorate bench maintenance` at the rated load on 32 cores, with a million shipments (0.4 GB), no churn, a
baseline of 3 s, and throwaway instrumentation that gave each slow request the first cause that overlapped it. No request
failed, and every audit passed. The target's 2 GB was not run.

## Before any change

The cells have the read and write p99 as multiples of the baseline, and the longest write in ms.

| Beside | Run 1: 0.42 / 3.04 ms, 0.2 stolen cores | Run 2: 0.51 / 2.37 ms, 0.4 stolen cores |
|---|---|---|
| Backup | 1.4, 0.7; 5 | 1.2, 1.1; 5 |
| `ANALYZE` | 2.6, 1.9; 13 | 21, 5.7; 27 |
| Batched `UPDATE` | 16.5, 2.3; 28 | 1.1, 1.4; 6 |
| `DROP TABLE` | 1.5, 1.2; 16 | 1.5, 1.6; 10 |
| Index build | 1.6, 1.5; 14 | 1.1, 1.8; 11 |

An operation lasts at most 4.4 s here, so one stall of 10 to 40 ms decides its p99. The causes, largest first:

- **A garbage collection on the leader** fell into both phases with ratios over 10. It overlapped two thirds of the slow
  reads in one, and two fifths in the other. Whether the jobs' allocations advanced it was not measured.
- **The schema change** delays 300 to 800 reads and 40 to 210 writes, once. Concurrent requests each load the relations
  again, 60 to 120 times in all.
- **The writer reopens its session** three times for `ANALYZE` or an index, each time for about 1.5 ms of `munmap` and
  1 ms of opening. The first follows the attempt on the writer, before the statement becomes a job.
- **Storing an index's pages** takes about a seventh of the build's time and has most of its slow writes.

## Options

The variants alternated within one run, with four index builds each (0.4 stolen cores).

| Variant | Read p99, ms | Write p99, ms | Other effect |
|---|---|---|---|
| Unchanged | 0.63, 0.72, 0.60, 0.57 | 5.7, 4.3, 4.2, 3.3 | Longest task on a worker 17 to 28 ms, not counting those over 30 ms |
| **The job has its own goroutine** | 0.82, 0.61, 0.54, 0.52 | 4.6, 4.0, 3.3, 3.3 | 2.2 to 3.1 ms; half as many tasks over 0.5 ms |
| Also one reservation of the estimated pages (c586afb) | 1.09, 0.70, 0.50, 0.55 | 6.3, 4.4, 3.7, 4.0 | The writer reopens 6 or 7 times instead of 13 to 15 |

A job was part of its client's task, so it occupied a worker after each step until the pool's monitor noticed. We kept the
goroutine because it removes those stalls at the same build time. **Its gain in the p99 is within the noise**, and in a run
with 2.2 stolen cores there was none (write p99 7.6 to 12.0 against 7.0 to 10.0). We removed the reservation.

In that noisy run, with both changes, one build had a write of 130 ms, beside page misses, slow log writes and a follower's
collection. It was not diagnosed. The other 19 builds had at most 37 ms.

Two more options were only tried as patches, on the noisy host:

- **`sched_yield` at each poll of the job's SQLite:** write p99 5.3 to 10.4, which the noise covers. It deserves a quiet host.
- **Steps of 200 µs without pauses:** a batched `UPDATE` took 3.8 to 6.2 s instead of 3.0 to 3.8, at a write p99 of 4.8 to
  5.8 against 4.5 to 6.5. With pauses, `DROP TABLE` took twice as long.

Not tried: keeping clients' plans across `ANALYZE`, loading each relation once, and keeping the writer's session.
