# Throughput of the writer in release 0.4.0

Status: current

## Problem

Skewed writes reached 6.2 times PostgreSQL's rate, and the target is 7. All figures are from five nodes and the generator
on 32 cores, with `quorate bench --rate 0 --shipments 100000`.

At d28e800 the writer was busy 99% of the time, at 82,000 writes/s. The disk was 42% utilized. Running SQL statements
took 63% of the writer's time, and committing groups 18%. No function exceeded 9%.

## Method

Whole runs of one binary differ by 10%, which exceeds any one change. A temporary build therefore switched between
variants every 40 ms, and each interval was divided by the mean of its neighbors. The standard error of a difference is
about 1.3%. Intervals of 300 ms, which we tried first, resolved nothing below about 5%. The switches were a few lines
each, and are not in the history.

## Changes

Each figure is the loss of throughput when only that change is turned off. At most 0.7 cores were stolen.

| Change | Freight | Application | Kept |
|---|---|---|---|
| Free the lookaside slots | 2.8% | 5.4% | Yes |
| Prefetch frame headers: before a commit; before freeing a version; of the next free frame, for writing | 0.0%; 0.9%; -1.3% | 6.1% together | Yes |
| Renew the writer's time slice, so that Go does not preempt it | 0.8% | 1.8% | Yes. It is within the noise, but the first series also gave 4.5% and 2.3% |
| Prefetch idempotency buckets after a commit, and row lock slots | 0.5% | | No |
| All of the above | 8.2% | 8.6% | |

Interactive transactions lost 6.9% without all of them.

**Lookaside.** SQLite serves cursors and records from 123 preallocated slots. Its counters showed 123 hits and 129,803
misses: the definitions of our SQL functions took every slot when a connection opened. The slots are now created after
those definitions, for readers and private transactions too. The upgrade's replay keeps the old order, because it counts
allocations.

**Frame headers.** Freeing a version took its cache misses one after another under the store's mutex, for which the
writer spun 2% of its time. Finding and linking frames took another 4.5%.

## Rejected

| Option | Gain: freight, application | Reason |
|---|---|---|
| Profile-guided optimization, two simultaneous pairs of runs each | 0.5 and 12%, 0.3 and 4.7% | Not separable from the noise, and its build took 5 minutes of CPU |
| Non-temporal copies to the store | 4.1%, none in the first series | It needs assembly and helped one schema. It is the best remaining candidate |
| AVX2 loops instead of `copy` | 1.3%, -1.9% | |
| Prefetch a pooled page after 400 fetches instead of 100 | 2.9%, -1.0% | |
| Groups of 48 dirty pages | 0.4%, -2.2% | |
| Groups of 384 or 1,000 pages; batches of 1,024; huge pages for SQLite's memory, also with a 32 MiB pool; a locked thread; spinning on the queue's, rowids' and row locks' mutexes | Within 5% | Only in the first series, where huge pages also paid for reopening the connection |

## Result

Single runs. Quorate ran for 10 s with 2,000 connections, or 1,000 for interactive transactions. PostgreSQL 15 ran for 3 s
at each count.

| Writes | Quorate | Stolen cores | PostgreSQL (connections) | Ratio | Target |
|---|---|---|---|---|---|
| Skewed | 96,400 | 0.3 | 12,800 (64), on an earlier machine | 7.5 | 7 |
| Uniform | 86,800 | 0.1 | 22,700 (64), on an earlier machine | 3.8 | 3 |
| Application schema | 40,100, the mean of all variants over 20 s | 0.3 | 7,900 (32, the fewest tried) | 5.1 | 5 |
| Interactive, skewed | 49,000 | 1.0 | 8,600 (128) | 5.7 | 4 |
| Interactive, uniform | 48,900 | 0.9 | 20,800 (256) | 2.35 | 2 |

A build at the lowest priority overlapped some of PostgreSQL's interactive runs, which left at least 13 cores idle.

At the rated load with interactive writes, for 10 s without churn, the write p99 was 6.5 ms with 0.5 cores stolen, and
nothing conflicted.
