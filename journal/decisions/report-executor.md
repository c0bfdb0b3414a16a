# Reports run in a vectorized executor on the leaf pages

Status: current

## Problem

Month-end reports took 7 times as long as on parallel PostgreSQL. Four factors of 1.4 to 2 multiplied: values as text between
function calls, SQLite translated to Go, SQLite's sorting algorithms, and one thread. A prototype with fixed plans showed that
decoding the existing leaf pages into vectors closes the gap, with no second copy of the data. The target was twice parallel
PostgreSQL in the geometric mean of ten billing reports and TPC-H at scale 1, with none under half.

[docs/reports.md](../../docs/reports.md) says what the executor does. This entry has the reasons.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Which executor? | Start in SQLite and count its polls. After 32, about 3 ms, interrupt it and plan a report | An estimate before each query: planning costs 0.4 to 0.6 ms, and a point query 0.14 ms with its round trip. A static rule on the indexes cannot tell `status = 'open'` from `customer_id = 7` |
| A query that streams rows during its trial | The first run of a plan holds back up to 128 KiB. A plan whose last run was short delivers at once | Always holding rows: a copy for every short query |
| SQLite knows a better path | It gets a head start: 1/32 of the report's estimate, or 1/2 with a `LIMIT`, an unusual index or a range join | Racing both: it starts all processors for each query of 4 ms. Modelling SQLite's planner: a miss means a full scan for a short query |
| The same errors | The result is complete before its first row is sent, so after any failure SQLite runs the query | Streaming: a pushed-down division could fail after rows have left. The price is no overlap of computing and sending, and slow errors |
| One implementation of each function | A kernel on words never fails. If any row does not fit, the batch goes to the function of `builtin` | Kernels with their own errors |
| `numeric` | 59 bits of coefficient and 5 of scale in one word, for each value | One scale for a vector: `CASE ... ELSE 0` mixes scales |
| Selection | Dense batches that derive from a parent, and load a column when it is first read | Selection vectors: two versions of each kernel |
| Index joins | None. A hash join passes its actual keys to the scans below. A scan tests them in a bitmap, or searches an index and fetches the sorted rowids | A nested loop that the planner chooses from estimates. With actual counts, Q17 and Q20 need no rule of their own, and a wrong estimate costs little |
| Statistics | 64 leaves of each table, sampled for each query, on which the real conditions run | `ANALYZE`: it is stale or absent, and changes SQLite's plans in both directions |
| Spilling | One structure, a spool of partitioned runs, under joins, groups, sorts, windows and the result. Sorts divide by sampled ranges | A merge sort beside it |
| Sums of floats, `string_agg` | They get their rows in the order of the scan, through the spool, so they equal SQLite's on one table | Partial sums for each worker: faster, but the last digits differ from run to run |
| Serializable transactions that may write | SQLite | The commit repeats a query on the writer and compares a hash of its rows in order |
| Large arrays | Pooled mappings outside the Go heap | The heap: see the latencies below |

## Speed

Four processors of a shared 32-core AMD EPYC virtual machine whose load average fell from 75 to 2 during the run, so single figures vary by up to 30%.
Each query ran in one system and then in the other.
One node with `--memory-mib 6144`. PostgreSQL 18 had the same processors, 3 parallel workers beside the leader, `work_mem=256MB`,
`shared_buffers=3GB`, no JIT, and frozen, analyzed tables. Times are medians of three runs of psql, which include about 0.04 s for its start.
The sorted rows of each query had the same digest in both systems. TPC-H used go-tpc's data and queries, primary keys and three further indexes.

| Queries | Speed as a multiple of PostgreSQL's, geometric mean | Lowest |
|---|---|---|
| Ten billing reports on 10 million charges | 3.5 | 1.1 |
| TPC-H at scale 1, 22 queries | 3.5 | 1.4 |
| 22 further reports on the billing tables | 4.7 | 1.0 |

The first two sets together have 3.5.

| Query | PostgreSQL, s | Quorate, s | Query | PostgreSQL, s | Quorate, s |
|---|---|---|---|---|---|
| `aging` | 0.22 | 0.13 | `q07` | 0.66 | 0.22 |
| `anti_join` | 0.60 | 0.25 | `q08` | 0.34 | 0.09 |
| `count` | 0.28 | 0.10 | `q09` | 1.49 | 0.30 |
| `export` | 1.39 | 1.22 | `q10` | 0.39 | 0.17 |
| `few_groups` | 7.28 | 0.66 | `q11` | 0.20 | 0.07 |
| `filtered_sum` | 0.42 | 0.30 | `q12` | 0.51 | 0.19 |
| `key_join` | 4.20 | 0.93 | `q13` | 1.76 | 0.34 |
| `many_groups` | 19.41 | 0.84 | `q14` | 0.56 | 0.23 |
| `running_balance` | 4.63 | 1.02 | `q15` | 0.56 | 0.25 |
| `unindexed_join` | 1.26 | 0.47 | `q16` | 0.33 | 0.16 |
| `q01` | 1.25 | 0.41 | `q17` | 2.23 | 0.09 |
| `q02` | 0.28 | 0.06 | `q18` | 7.55 | 0.39 |
| `q03` | 0.84 | 0.23 | `q19` | 0.19 | 0.08 |
| `q04` | 0.26 | 0.13 | `q20` | 0.58 | 0.10 |
| `q05` | 0.65 | 0.13 | `q21` | 0.85 | 0.62 |
| `q06` | 0.30 | 0.19 | `q22` | 0.20 | 0.15 |

The further reports were written after the executor. PostgreSQL ran each once. At their first run the geometric mean was 3.3 and the lowest ratio 0.2;
`variance`, `top_n`, `converted` and `lateral` then led to changes, so the table is no longer of untuned queries.

| Query | PostgreSQL, s | Quorate, s | Query | PostgreSQL, s | Quorate, s |
|---|---|---|---|---|---|
| `big_sort` | 35.39 | 3.25 | `median` | 1.31 | 0.56 |
| `by_day` | 2.34 | 0.26 | `mismatch` | 8.79 | 0.53 |
| `converted` | 0.25 | 0.22 | `moving` | 1.78 | 1.59 |
| `days_to_pay` | 0.65 | 0.28 | `one_customer` | 0.20 | 0.10 |
| `distinct_count` | 20.07 | 1.91 | `rollup` | 1.79 | 0.30 |
| `duplicates` | 15.87 | 1.26 | `search` | 1.00 | 0.97 |
| `float_stats` | 0.97 | 0.83 | `top3` | 6.63 | 0.46 |
| `hour_zone` | 6.49 | 0.82 | `top_customers` | 3.01 | 0.32 |
| `lateral` | 3.31 | 0.46 | `top_n` | 0.49 | 0.23 |
| `latest` | 3.27 | 0.38 | `unpaid` | 5.21 | 0.41 |
| `lists` | 3.13 | 0.40 | `variance` | 0.53 | 0.27 |

**What each change gained.** The first complete version had a geometric mean of 3.0 on the 32 queries.

| Change | Effect, in seconds |
|---|---|
| Counting cells without parsing them | `count` 0.17 to 0.10 |
| The SQLite planner's probes moved inside the trial | Q4 0.23 to 0.14, together with leaner searches in b-trees |
| Variances from three sums that can be combined | `variance` 2.1 to 0.30 |
| A top-N compares the first key before it encodes a row | `top_n` 0.70 to 0.24 |
| Dividing decimals without encoding the operands | `converted` 0.52 to 0.39 |
| Prefetching the leaves of a task | A cold scan of 100 million rows 8.1 to between 4.4 and 5.6 |

**Where the time goes**, in the first version. Q6 takes about 100 ns of processor time for each row: 20% copying pages from the cache, 35% finding the fields, 11%
decoding decimals, 12% comparing them, and 6% waking threads when a worker yields. The copy alone bounds it at a fifth of that. Avoiding the
copy needs reads under the cache's sequence lock, and was not tried. `key_join` spends a quarter in cache misses of its hash table, which an
array for dense keys would avoid. `export` is bound by psql, which uses 1.0 s in both systems.

## Ten times the data

100 million charges, 20 million invoices and 17 million payments without secondary indexes, 6.7 GB on disk, with `--memory-mib 2048`: 522 MiB of page cache
and 1,045 MiB for requests. The files were in the kernel's cache. Single runs, before the arrays left the heap. The peak resident size was 1.7 GB.

| Report | Seconds | Report | Seconds |
|---|---|---|---|
| `count` | 2.5 | `unindexed_join` | 3.5 |
| `filtered_sum` | 3.3 (SQLite 19) | `key_join` | 12.3 |
| `few_groups` | 8.0 | `running_balance` | 7.5 (SQLite 77) |
| `aging` | 1.1 (SQLite 16) | `many_groups` | 9.8 |
| `anti_join` | 3.0 | `export`, 8.2 million rows | 13.2 |
| A sort of all charges | 17.2 | A window over 20 million rows in one partition | 14.8 |

That is 7 to 24 times the time at the usual size; the scans also pay for decompressing pages. The three that ran in SQLite too had equal
digests; PostgreSQL was not loaded at this size. Eight of them at once finished in 49 s with the same digests and peak.
With 700 MiB, all 54 queries of the usual size equalled PostgreSQL, with freed buffers overwritten to expose a use after free.

## The main job beside a report

The standard job without churn, in a PostgreSQL database: five nodes and the generator on a quiet 32-core machine, 68,000 requests a second, all at the leader.
One client ran reports on the leader without a pause: for 12 s a grouping of the 5 million shipments, and for 12 s their join with the invoices.
Each run had six periods of 4 s with reports and six without. The table has the median p99 of the 18 periods of three runs, read / write in ms.
At most 0.2 cores were stolen, and no request failed.

| Workers on a busy node | Without | With | Ratio | Periods with a read p99 over 2 ms, without / with | Grouping |
|---|---|---|---|---|---|
| 8, a quarter | 0.74 / 3.5 | 0.98 / 4.6 | 1.3 / 1.3 | 3 / 4 | 0.19 s |
| **4, an eighth** | 0.77 / 3.5 | 0.69 / 3.2 | 0.9 / 0.9 | 1 / 3 | 0.28 s |

Medians of periods hide the slow ones, so whole runs were measured at d7d341f5: three alternating runs of 36 s, with the same two reports in turn over HTTP during all of it.

| | Without | With | Ratio of the medians |
|---|---|---|---|
| Read p99, ms | 0.80, 0.92, 0.84 | 1.55, 0.99, 0.89 | 1.18 |
| Write p99, ms | 6.97, 4.99, 4.54 | 7.55, 5.05, 3.74 | 1.01 |
| Stolen cores | 0.2, 0.2, 0.0 | 1.5, 0.4, 0.2 | |
| Reports finished | | 187, 139, 125 | |

The medians meet the target of 1.5 times. The first run's reads do not (1.9), and the host stole 1.5 cores in it. The single slow periods are not caused by reports: each of the three runs without them
had one with a read p99 of 6 to 41 ms.
Nodes of up to 16 processors keep a quarter, which was tried only on a loaded machine of four: point reads had a p99 of 0.6 to 0.9 ms without reports and 0.8 to 2.1 ms with them.

An earlier run had the arrays on the Go heap, and 1 to 3 stolen cores. The periods with the join reached 59 to 112 ms in four of six runs, against at most 31 ms without a
report. The change and the quieter machine are not separated. Seven large reports now allocate 144 MB on the heap in all, before the rowids of index searches left it too.

## Wrong guesses and bugs

- A transaction at read committed keeps its first changes in a write set, not in pages. The first test of a report inside one missed its own
  `UPDATE`. A report now makes the transaction move to pages.
- The head start first counted only the tables' rows. A review found that `ORDER BY id LIMIT 25 OFFSET 200000` went from 13 ms to 715 ms,
  and that a self-join with `LIMIT 5` became a sort of 25 billion rows. Joins and sorts now count, and an order that an index has is no reason for a report.
- `LIMIT` first stored its whole input. It now stops the tasks.
- The states of large percentiles were charged twice, so a median of 20 million rows failed within its budget.

## Beside concurrent writes

Three voters and a replica ran reports while three clients made transfers and a fourth added and dropped columns and indexes and rewrote a table. The reports checked the total, each
account against its entries, digests of overflowing values, the last acknowledged write, equal results within `REPEATABLE READ READ ONLY`, a transaction's own writes
around a savepoint, and cursors; some had timeouts of 1 to 60 ms. Two thirds required the executor. In 145 s with 53,799 transfers, three kills, three wipes and two pauses,
all 6,032 checks passed, about a quarter from each node. The tables had 20,000 and about 250,000 rows, so spilling was not the subject.

## Remaining work

1. `INSERT ... SELECT`, `CREATE TABLE AS` and `REFRESH MATERIALIZED VIEW`, and `REPEATABLE READ` without `READ ONLY`. All need the pages
   that a report reads to be recorded, and an order of rows that a repetition can match.
2. As-of lookups: a correlation by an inequality under `LIMIT` or an aggregate. Offsets in `RANGE` and `GROUPS` frames.
3. A window without `PARTITION BY`, and an ungrouped sum of floats, use one worker.
4. The rows of one join key must fit in memory. Otherwise SQLite takes the query.
5. The p99 beside reports on separate machines of 8 processors, and the cause of the single slow periods.
6. Planning costs 0.4 to 0.6 ms, mostly for the sample. That keeps the executor from helping queries of 1 to 3 ms.
