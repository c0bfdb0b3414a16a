# Expiring rows

Status: current

## Problem

The users add about 100 GB of rows a day to 50 GB of tables, so deletes run all the time. A client's loop must choose a chunk size, survive leader
changes and notice when it falls behind.

## The declaration

A PostgreSQL database has storage parameters, which its grammar, `pg_dump` and ORMs carry. They have no namespace, since `pg_dump` quotes a name with a dot as one identifier.
A bare number is refused as a period: PostgreSQL reads `'90'` as 90 seconds.

The grammar of the database `quorate` cannot change, and it has no type for times:

| Option | Assessment |
|---|---|
| A table of declarations | Does not follow a rename, and needs a guess whether a value is seconds, milliseconds or text. Every integer is less than every text, so a wrong guess deletes all rows |
| A comment in the definition, or the name of an index | The same guess. A table's rebuild loses it silently |
| **A view of the expired rows, with a reserved prefix** | No guess. Follows renames, is carried by dumps, needs the right to change the schema, and can be queried first. It outlives its table |

## The deletion

The leader searches expired keys beside the writer each second, and deletes them in the steps of a [batched statement](batched-statements.md), which test the
condition again. A deletion can be repeated, so nothing is replicated. Without a backlog the steps are spread over the second: as a burst they would delay a fifth of the other writes.

A leader with a clock that is years ahead would delete everything. Each round therefore uses a time that a majority of the voters has reached.

A batch that fails is divided until it has found the row, which is then skipped for a minute. Otherwise one referenced row at the start of the index would stop the expiry.

## Measurements

Three nodes and the `stress` driver had 8 logical processors each of a quiet 32-core AMD EPYC. The table had 2 million rows and three indexes, two of them random,
and took 8,000 inserts a second on 200 connections. Each cell has three runs of 6 s; a loop's rate counts whole chunks. No insert failed.
The target is 40,000 rows/s at 1.5 times the inserts' p99 of the same run, and misses are bold. The table predates the shorter steps below and the
[merge in place](row-merge.md), and has not been repeated since.

| Method | Deleted rows/s | Inserts' p99, ms |
|---|---|---|
| None | | 3.4, 4.9, 7.7 |
| Retention with a backlog | 62,700, 45,800, 49,700 | **6.0**, **8.3**, 5.6 |
| One batched statement | 45,800, **36,200**, **32,900** | 4.2, 4.3, 5.3 |
| `DELETE` of 1,000 rows in a loop | 56,300, 56,000, 48,200 | **37, 22, 57** |
| The same with 10,000 rows | **15,000** in each | **24, 26, 24** |
| The same with 100,000 rows | 50,000 in each | **9.2**, **12.2**, 10.7 |

The freight mix ran at the rated load on five nodes with 1.1 GB, for 54 s with three replacements, one of them of a killed leader. Beside the expiry of 7,900 rows a second
from another table, the p99 was 0.59 ms for reads and 3.49 ms for writes; without it, 0.60 and 3.90 ms. That is one run each.

On two nodes of a shared machine, 2,000 rows a second were inserted into a PostgreSQL database and expired after 120 s. From minute 5 to 48, the database stayed at 58 to 59 MiB,
and a node's directory between 137 and 242 MiB. In the database `quorate` on three nodes, with three indexes, it was 56 to 59 MiB and 130 to 252 MiB from minute 2 to 60.

At the [full size](bulk-work.md#the-full-size-under-churn), the expiry deleted 1,500 to 3,000 of 5,000 rows a second on a saturated leader, and fell 700,000 rows behind.
With a nominal fifth of the writer for a backlog it still reached 270,000 ([bulk-6](../bugs/bulk-6.md)). It now [reserves what it needs](reserved-share.md).

Shorter steps, in the least disturbed run on a busy host, with 4 s for each case. Without deletions the p99 was 3.3 to 3.5 ms.

| Step | Uncommitted steps | Deleted rows/s | Inserts' p99, ms |
|---|---|---|---|
| 1 ms, at half of the idle time | | 30,500 | 5.6 |
| 500 µs | 2 | 31,500 | 4.8 |
| 250 µs | 3 | 24,500 | 4.1 |
| 250 µs | 6 | 37,700 | 4.5 |

The last row was adopted, with eight uncommitted steps. Build 4e58d011 has those and the merge in place. It ran on a 32-core virtual machine with 7 million rows, three times for 5 s, with up to 1.9 stolen cores:

| Method | Deleted rows/s | Inserts' p99, ms |
|---|---|---|
| Retention with a backlog | 34,800, 25,500, 38,700 | 6.6, 253, 3.9 |
| One batched statement | 35,900, 31,700, 36,000 | 3.8, 9.1, 3.7 |
| `DELETE` of 100 rows in a loop | 31,800, 28,300, 31,100 | 5.2, 6.0, 5.7 |
| The same with 300 rows | 38,300, 43,000, 42,200 | 227, 9.2, 10.6 |
| The same with 1,000 rows | 12,800, 12,300, 13,600 | 12.5, 11.3, 10.2 |
| The same with 10,000 rows | 10,500, 11,200, 11,300 | 13.7, 9.0, 12.1 |
| The same with 100,000 rows | 13,900, 16,900, 17,100 | 93, 6.7, 4.6 |

No method met both parts of the target. The runs without deletions had a p99 of 634, 220 and 99 ms, each from one stall. They followed the load or a delete of 100,000 rows, so a checkpoint on that
machine's disk is a guess; it was not investigated. Against 3.4 ms, a retention and a batched statement hold the p99 in their undisturbed runs, at 90 to 97% of the rate.

Chunks of up to 300 rows stay on the writer, where the loop takes nearly all of its time and each insert waits for one chunk. From 1,000 rows on they are jobs, at a third of the rate. The first table's 50,000 rows/s
for chunks of 100,000 were on 2 million rows, where more deleted rows share a page of an index. A large chunk cannot meet both parts ([the limit](row-merge.md#the-limit)).

A deleted row takes the writer about 10 µs, and 16 µs in a PostgreSQL database. In the first table, a chunk of 1,000 rows therefore stayed on the writer, and one of 10,000 became a long write.

| Tried | Result |
|---|---|
| Half of the writer's idle time instead of three quarters | A retention deleted 33,800 rows/s and a batched statement 27,300, at the same p99, in one run |
| Running a statement as a long write at once if it has recently delayed others for 7 ms | With chunks of 1,000 the inserts' p99 fell from 51 to 27 ms, but the rate from 34,500 to 5,500 rows/s (one run on a shared machine, 1,500 inserts a second). Such a loop would fall behind, so it was dropped at first. It was adopted with the merge in place: from 19,000 rows/s at 524 ms to 9,900 at 19 ms, in one run on a busy host with 9 ms without deletions. Both miss the target |
