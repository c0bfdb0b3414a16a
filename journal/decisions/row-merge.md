# Merging a long write by rows

Status: current

## Problem

A long write was validated by page. Any insert into its table shares a page of an index with it, so it started again under a lock of the
whole table. Deletes of 3,000 rows failed half of the inserts, and those of 10,000 never finished.

The write must become visible at once, and no step on the writer may be long. Both cannot hold if its rows are applied to the live
b-trees: readers and other writes would see a part of them.

## Options

These were compared by reasoning. Only the chosen one was built.

| Option | Assessment |
|---|---|
| Apply the rows in short steps, and hide them until the last | Needs row versions in SQLite's b-trees: a second storage engine |
| Apply the rows in one step, after loading their pages | 10,000 rows stop all writes for about 100 ms |
| Replay all concurrent writes on a fork of the database, and switch to the fork | No accounting of pages, but every table's traffic is stored twice, and two jobs invalidate each other |
| Merge the pages of a b-tree three ways | Needs SQLite's comparison of keys and its balancing in Go. A split in a shared parent invalidates all work below it |
| **Apply the concurrent rows to the write's copies of the written b-trees, and switch their roots** | SQLite does all work on entries. The cost follows the size of the write and the rate of the others |

The staging space could not carry the result: its bitmap is fixed, whereas each round changes further pages. So a changed page gets a
reserved number, and so do its ancestors (shadow paging). No format changed, and nothing needs recovery: at a leader change the reserved
pages are simply free. A page that ends up equal to the writer's stays shared, which is usual where only concurrent inserts touch it.

A write without a conflict on any page still uses the staging space, which keeps the file from growing.

The pages that the writer has added to the old b-trees meanwhile must be freed. `treePages` finds them by walking the paths to the written
pages in both versions. That needs one walk of all interior pages at the start.

## What counts as a conflict

| Dependency | Check |
|---|---|
| The same row | The set of changed keys. One `UPDATE` or `DELETE` without side effects undoes the row and runs again for it, so nobody waits |
| A unique key | SQLite fails the application of the concurrent row |
| A foreign key | The hashes of freed and of referenced values, which the locks of read committed already define |
| The `WHERE` of one statement | The statement runs again for each changed row of its table |
| Any other search | The fetched leaves, and the entries that bound them in interior pages. Indexes that are only maintained do not count; the compiled program tells them apart |

At read committed the last two are skipped. A table that the SQL and its triggers do not name is searched only by foreign keys, and needs only
the third check. A column with the name of a table makes that test err to the safe side.

A write that fails is no longer validated. It has no effect, and its version was the newest at some time during the request.

## Mistakes

- Validating only leaves missed a row that is appended after a full last leaf: SQLite then adds a page without writing the old one.
  Comparing the bounds in the parent covers it. This was found by reading SQLite's `balance_quick`.
- The query that retires the highest key of a typed table reads the last leaf, which made every insert a conflict. It is now hidden from the observer.
- `query.GetClass` gives "outcome unknown" for an internal error, so the first version passed every conflict on without its row lock.

## Checks

`TestLongWritesBesideWritesToTheirTablesEqualPlainSQLite` generates tables of every kind of key, with generated columns, overflow pages, partial and
unique indexes, triggers and cascades. Two clients of long writes run beside one of short writes, half of the seeds with leader changes. Plain SQLite then
repeats all writes in the order of the log, and must give the same results and rows.

Seeds 101 to 400 pass. An earlier run found that a leader change could give the client an internal error.

## Cost

10,000 deleted rows with two random indexes touch about 14,000 pages. Each is copied, sent as an image, and later erased at its old number.

| Change | Gain |
|---|---|
| 128 MiB of the changed pages stay in memory | The temporary file took half of the time of such a delete, in a profile on a shared machine |
| Pages are stored and erased in a share of the writer's idle time, not with a pause after each step | From 3,800–5,300 to 9,600–11,300 rows/s in chunks of 10,000, and from 16,000–18,000 to 29,000–35,000 in chunks of 100,000. The inserts' p99 rose from 14–19 to 23–26 ms, and from 9–12 to 12–16 ms |

These are ranges of three runs of 5 s with half of the idle time. [retention.md](retention.md#measurements) has the setup and the current figures.

## Short long writes

A loop that deletes 1,000 rows at a time took the writer for 10 ms each time. With chunks of 10,000, each ran there for 20 ms before it became a job. Either set the
inserts' p99. A job for 1,000 rows had been tried and dropped, at 5,500 rows/s. These changes made it usable. Their effect on the rate is from one run each on three shared cores.

| Change | Why | Effect |
|---|---|---|
| The final step overwrites up to 2,560 pages in place, like the roots | Those need no copy and no erasure, and travel as patches | With the next, 11,300 rows/s in chunks of 1,000 |
| A statement that has delayed others for 4 ms starts as a job the next time | No attempt on the writer | |
| Such a job has 1 MiB of SQLite's cache | A third of its execution was page faults | 12,500 rows/s |
| Leaves are parsed for overflow pointers only if an overflow page has changed | It was 6 µs for each page | Not measured by itself |
| A round does not wait for its commit | While commits took 40 ms, every round had the 200 inserts of one commit, and a chunk took 1.5 s | Not measured by itself |
| The map of the b-trees is kept for a second, and brought up to date by the written pages | Reading all interior pages takes about 2 ms for each million rows | Only for tables of over 1 GiB |

A job that the writer could have run makes one attempt and takes no lock. After a conflict or a failure the statement runs on the writer, so the
prediction can cost time but changes no result. The first version missed that the writer also looks up the idempotency key: a retry would have run the statement
again, and could have reported a timeout for a write that had committed.

Two ways to avoid the map were rejected by reasoning. Searching the trees for the first key of each written page costs about ten reads for each page of every table's traffic. Recording
the writer's fetches is wrong as soon as any path writes a page without them.

### The limit

An atomic change of *n* pages either delays the pipeline for all of them at once, or stores each twice in advance. With two random indexes a row changes two pages.
The first costs about 1.5 µs a page on the writer and as much again in the encoder and the log, so 3,000 rows exceed any p99 near 5 ms. The second costs 8 KiB of log a row, which is
330 MB/s on every node at 40,000 rows/s. An operation that copies a page in the log would remove the bytes but not the two page writes, and a learner replays each page by itself.
So no chunk above about 1,000 rows can meet both the rate and the p99. Only a second storage engine with row versions could, or a delete that is not atomic, such as a retention.

## Surviving a leader change

[bulk-2](../bugs/bulk-2.md) remains. These designs were compared by reasoning, and none was built.

| Design | Why not |
|---|---|
| Keep the shadow pages, and run the statement in ranges of keys | They share pages with a version that ends with its leader. Preserving those on the writer costs an image for each first write of a page: about 100 MB/s at the rated load |
| The same under a replicated lock of the table | The shared pages then stay valid, but the table takes no write for minutes, which is worse than an error |
| Rebuild the table and its indexes bottom-up, like an index build, with the statement as the query | It would resume, at about 3 µs a row. It needs a second implementation of `UPDATE` for constraints, triggers, foreign keys, locks and the change feed, and its cost follows the table instead of the change |

The third is the one to build if users need it. A batched statement does the same work across any number of leaders, without atomicity.

## Remaining

1. A second attempt locks the rows of the first. If a row that matches only now is changed too, a third attempt locks the table ([bulk-4](../bugs/bulk-4.md)).
2. A conflict on a row is noticed only after the statement has ended.
3. Two long writes to different rows of one table slow each other: from 0.5 s alone to a median of 1.4 s and at most 5.9 s, on a shared machine and before the merge in place. Each applies the other's rows.
