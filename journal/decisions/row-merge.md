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

## Remaining

1. A second attempt locks the rows of the first. If a row that matches only now is changed too, a third attempt locks the table.
2. A conflict on a row is noticed only after the statement has ended.
3. A long write starts again after a leader change, so one that outlasts every leader never ends. A batched statement does.
4. Each changed page travels as an image. A patch against its old number would be a hundredth of that, but a learner replays patches page by page.
5. Two long writes to different rows of one table slow each other: from 0.5 s alone to a median of 1.4 s and at most 5.9 s, on a shared machine. Not profiled; each applies the other's rows.
