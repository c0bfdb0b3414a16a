# Loads and index builds write their pages into hidden tables

Status: current

## Problem

`.import` loaded 35,000 rows/s, against 430,000 for PostgreSQL's `COPY`. One `COPY` was limited to 96 MiB, because its chunks were
statements in a transaction's log, so `pg_dump | psql` failed on any real table. The benchmark's 26 GB took 30 minutes. An index on 10 million
rows took 14 s, 70% of it in SQLite's sorter, and started again at each election.

[Bulk work](../../docs/internals/bulk-work.md) describes the result. This entry has the options and the measurements.

## Where unfinished pages live

| Option | Why not |
|---|---|
| Reserved pages, as for long writes | They are in the stored freelist, so they end with the epoch, and a transaction's private copy would allocate them |
| Trees that only a job record owns | `VACUUM`, the integrity check, backups and the search for orphans each need a case, and a commit needs a hook that releases them |
| A spilled transaction log with the chunks as statements | Every row passes through SQLite twice, and the transaction cannot resume |
| **Rows of `sqlite_schema`** | Chosen. Everything that walks pages knows them, and an exchange of `rootpage` is an ordinary change that a savepoint undoes and a replay repeats |

The price is two changes of the schema version for each load or build. They keep the definition version, so no client's plan fails, but every
connection loads the schema again and a running long write starts again.

An index's b-tree cannot be declared as a table `WITHOUT ROWID`, whose key the integrity check requires to be ordered and not null. It is a partial index
with `WHERE 0`, for which the check counts no entries. `REINDEX` without a name would empty it, so the authorizer skips those names.

## Following the table during a build

The former build kept two versions and compared each changed row in both. The older version ends with its leader.

| Option | Why not |
|---|---|
| Hidden partial indexes that SQLite maintains, with a bound that advances | A schema change for each step of progress |
| Hidden triggers that fill a log | `REPLACE` fires none, and a read-committed commit applies rows without triggers |
| A durable log of keys only | Removing an entry needs the old values, or a pass over the whole index after each election |
| **A durable log of keys and old values, appended when a batch is sealed** | Chosen. Applying a change is idempotent, so the scan can read each range from another version, and pins none |

An update that leaves the indexed columns unchanged logs nothing.

SQLite computes the entries with a `SELECT` in a scratch schema, for every kind of index. That costs 0.22 µs a row of the scan's 0.4. Parsing the records
in Go would save most of it for plain indexes, and would be a second implementation of defaults, affinities and generated columns. It was not built.
`NOT INDEXED` has no effect on a table `WITHOUT ROWID`, whose scan therefore names the primary key's index. A query accepts `'now'` and `'localtime'`,
which an index refuses, so those builds are left to SQLite.

## What failed first

| Attempt | Result | Change |
|---|---|---|
| Rounds of 4 s | With a leader change every 4.5 s, no round was ever stored: unfinished after 12 changes | Rounds start at 0.25 s after an election: 20 s, through 4 changes |
| The router's limits | Its hold time counted from the first failure, and it allowed two lost leaders | They start again after an attempt of four election timeouts |
| The same limits for a load | A stall of 10 s lost a 26 GB load after 298 s | The receiving node repeats a step for a minute |
| Worker count from the pacer | Its first step always counts as busy, so one worker scanned: 5.7 s | Further workers pause between ranges while commits or tasks arrive |
| Paced catch-up that rewrote each leaf | An `UPDATE` of 80,000 of 400,000 rows took 64 s to follow | Edits in place, no pauses, and one restart after such a transaction: 1.5 s |
| Log batches of 4,096 changes | A short epoch never recorded a position | A batch is eight steps |
| A load inside a transaction | The idle timeout would have ended the transaction after a minute | The connection describes its statement every 5 s |

## The primary key after the rows

`pg_dump` and `pgbench -i` add the key last, and an integer key must become the rowid. The rewrite took 9.7 s for 3 million rows, of a load of 14.2 s.
A `COPY` into a table without indexes now uses an ascending first column as the hidden rowid, and `ADD PRIMARY KEY` only checks that: 0.5 s, of 3.7 s.
A unique index in place of the rowid would have been as fast for any order, but would slow every later query by key.
A dump of a table that has been updated is not in order. Its copy is built like a unique index whose entries are the new rowid and the new record:
2.1 µs a row for 4 million rows, where SQLite's `INSERT ... SELECT` took 3.2 to 4.2. It follows no changes, so a write to the table, or another index on it,
leaves the copy to a long write.

An omitted serial key is predicted from the sequence's stored state, and the last statement draws the values. If they differ, the rows are inserted with
those drawn, so no value is skipped. For 4 million rows in a transaction, 44 s became 7 s.

## Where the time goes

Profiles of 10 million rows of `charges` (930 MB of CSV), with three nodes and the client on three shared cores:

| Work | CPU |
|---|---|
| `COPY`, on the leader that also receives it | 24.6 s, of which 14 s convert text to records |
| `COPY`, on each follower | 6 s |
| The scan of an index build | 0.4 µs a row |
| `.import`, in the shell | 6.6 µs a row, so the client is the limit: 200,000 rows/s, and 86,000 for a typed table |
| Rows that SQLite inserts | 190,000 rows/s |

psql loaded 10 million rows over one connection, into three nodes and into PostgreSQL 18 with two standbys, one of them synchronous. The servers and psql
shared six cores of an otherwise idle machine. Each system ran twice, in turn, before the conversion of text was made faster.

| Statement | PostgreSQL | Quorate | Speed ratio |
|---|---|---|---|
| `COPY` into an empty table with a primary key | 25.3–26.3 s | 5.6–6.0 s | 4.5 |
| `COPY` without the key | 12.4–13.3 s | 6.4–6.9 s | 1.9 |
| `ADD PRIMARY KEY` afterwards | 2.3 s | 1.6–2.0 s | 1.3 |
| `CREATE INDEX` on an integer | 3.4–3.5 s | 2.7 s | 1.3 |
| `CREATE INDEX` on a text | 7.8–8.5 s | 7.3 s | 1.1 |

Afterwards, 5 million rows without the key took 5.3, 3.4 and 2.7 s, and in PostgreSQL 11.9, 10.6 and 10.9 s. That was another machine, on which PostgreSQL
took 1.7 times as long for each row, so the higher ratio is not all due to the change.

## The full size under churn

Five 8-core machines held 65 million shipments (24 GiB, loaded in 245 s) and served the rated load, which updates the indexed column 5,600 times a second.
Another table was offered 5,000 rows a second and expired them. Nodes were killed and replaced one after another. **The build finished in neither run**
([bulk-5](../bugs/bulk-5.md)). [Later runs](reserved-share.md#the-full-size) finished. No request of the main job failed. The table has its p99 of 10 s periods in ms, as median (maximum).

| Run | Beside the main job and churn | Reads | Writes |
|---|---|---|---|
| 5c99c6b9 | Nothing | 27 (125) | 67 (174) |
| | Expiry, scan and storing: 190 s, two leaders killed | 28 (1,065) | 87 (1,147) |
| | Expiry and catch-up, unfinished after 150 s | 33 (311) | 101 (401) |
| e5367ffe | Expiry, scan and the cleanup of a canceled build: 115 s | 45 (77) | 130 (190) |
| | Expiry, the rest of the scan, storing and catch-up to 99%: 80 s, on the next two leaders | 34 (43) | 50 (82) |
| | Expiry and catch-up on a fourth leader, unfinished after 46 s | 42 (260) | 169 (397) |

The first run's maxima followed a killed leader, while a host took 1.1 cores. In that run the build also started again when its client's node was killed.
The second run has the rewritten catch-up, and kept its progress in that case. It has no period without the jobs, so its ratios are uncertain,
and it ended before the comparison of the replicas. In it, 13% of the other table's inserts timed out in the client's pool.

At half the rated load, an earlier build finished in 215 s while the leader was killed every 20 s, and a checksum of the index equaled the table's.
The write p99 was 63 to 107 ms before it, and 40, 100 and 377 ms before the first kill.

## Review

A second model ran 55 cases of `COPY`, 21 with faults and 19 of index builds, and found no wrong result and no damaged file. It found the slow
catch-up above, an error without its line, [bulk-1](../bugs/bulk-1.md), and [bulk-3](../bugs/bulk-3.md), which remains.

A model-written driver later ran loads, long and batched writes, index builds, schema changes, `VACUUM` and the expiry together, beside open transactions and a consumer of the feed, while three nodes were killed, paused and wiped.
It compared the rows, the consumer's copy and a restore from the archive with a model in SQLite. On d8fe4dc1, six such runs of 120 to 150 s passed, three in each kind of database, two of them with random refusals of disk space and memory.
Two more, with restores during the work, checked invariants and the consumer's copy. On earlier builds it found [bulk-9](../bugs/bulk-9.md). A load of 45,000 rows into a busy table took up to 44 s without refusals, because of
[bulk-2](../bugs/bulk-2.md) and [bulk-4](../bugs/bulk-4.md).

## A table that has rows and indexes

A `COPY` of a million rows into 2 million with three indexes, two of them random, took 18 to 23 s in three runs, and 16 s in one run of PostgreSQL 18 with two standbys. Both
had the same three shared cores. SQLite spent 16.8 s inserting, 9.5 s of it in the descents through the indexes.

**Wrong guess: that the evictions from SQLite's 8 MiB cache were the cost.** They were a third of the profile. With 256 MiB they vanished, processor cache misses
took their place, and the load took 18.4 s. Only sorted insertion removes those. It would leave the 5 s of storing the pages, so about 10 s (an estimate),
and needs a second path past the row hook for unique values, foreign keys and index builds. bulk-1 shows what such a path can miss. It was not built.

## Not built

- Sorting a load by its integer key. The rewrite above has the parts.
- A bottom-up build of an index that an interactive transaction creates: SQLite builds it in the private copy first.
- The loaders of the application benchmark and of the PostgreSQL baseline still use `INSERT ... SELECT`.
