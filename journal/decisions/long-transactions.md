# Long, large and schema-changing transactions at read committed

Status: current

## Problem

Three kinds of ordinary transaction fell out of read committed or out of its speed:

- One with thousands of writes replayed its whole log whenever another commit had changed a page that it read, and at each `ROLLBACK TO`.
- A schema change, a deferred foreign key, 16 MiB of rows or 524,288 locks made the rest serializable, so a migration or a Django request could get 40001.
- The log had to fit in one request of 96 MiB.

## Reaching a later version

| Option | Verdict |
|---|---|
| Replay the log | Stays, for short transactions and as the fallback. It is exact whatever has happened |
| Keep the private pages if the other commits have changed none of them | Two inserters into one table always share a leaf. Not built |
| Run the query on both versions without the private changes, and compare | Unsound for a join of own and foreign rows. Not built |
| **Apply the other commits' rows to the private copy** | The writer logs rows only while a transaction has subscribed, which it does from about 16 KiB of log on |

The transaction applies foreign rows until they have cost as much as a replay, and then replays once. That also bounds its private pages.
Any page write that the feed cannot explain, such as that of a job, leaves a gap and causes a replay. The check is a count of page
writes, so a new kind of step is safe without knowing of the feed. Only PostgreSQL databases have a feed.

A savepoint, and each attempt of a long transaction, is a mark in the private pages: a page that is written after it gets a new slot.

A loop of `SELECT`, `SAVEPOINT`, `INSERT`, `RELEASE` through psql beside 500 inserts per s, three nodes on four shared cores, one run each, in seconds:

| Iterations | Before | Now | PostgreSQL 18 |
|---|---|---|---|
| 1,000 | 3.8 | 0.57 | 0.48 |
| 4,000 | Over 20 | 2.5 | 1.8 |
| 16,000 | | 10.9 | 7.8 |
| 4,000, of which half roll back | | 3.1 | 2.4 |

**Wrong guess: that versions have consecutive sequences.** Each transaction of a batch takes one. The unit test had one write in each batch and
passed, while the real loop took 26 s for 4,000 iterations.

## Statements that are no list of rows

Such a statement is repeated at the commit (`RepeatUnderLocks`), and the others stay at read committed. A schema change holds the locks of
its tables, so its repetition has the same input. A copy that cannot leave its connection is brought to the latest version before each
statement, since only a replay could undo one.

The name of a new table in SQLite depends on the schema changes that commit first. Rows that were logged under such a name could
reach another client's table of the same shape. A write to a new table is therefore repeated, unless it has read other rows and the names
are unchanged; then its rows are applied.

`CREATE TABLE ... AS` and `REFRESH MATERIALIZED VIEW` repeat their definition and apply their rows in the same way.

**Wrong guess: that the result of a repeated statement shows a changed input.** A model reviewer changed a source row between `INSERT ... SELECT` and its
commit. The count was the same, and a value that the client had never seen was stored. The repetition now compares a hash of the changed rows, and gives 40001.

## Large transactions

| Option | Verdict |
|---|---|
| Turn the transaction into an open job with reserved pages | It would run once instead of twice, but needs a second kind of transaction. Not built |
| **Continue the log in a mapped temporary file** | The commit stays an ordinary command, which becomes a job. The file has a hash, which the commit checks |

A large `COPY` needs neither: it stages its rows outside the transaction. 300 MB of `INSERT` through a follower committed with
`--memory-mib 512`. The leader's peak was 972 MiB with the mapping resident, and 616 MiB when evicting it every 50 ms. The
interval is now 10 ms, which was not measured. Those pages are clean, so the kernel can reclaim them.

Beyond 524,288 locks, a statement used to lock its tables, so an `UPDATE` of a million rows in a block stopped the inserts into its table for 10 s.

| Option | Verdict |
|---|---|
| A lock of "all existing rows" | One more lock for each update, and it blocks the rows that the statement has left alone. Not built |
| A Bloom filter of the keys | At 8,000 inserts a second, one false match in 10,000 fills a pool within minutes. Not built |
| A sorted array of keys for each statement | A migration of many small statements would need them merged across savepoints. Not built |
| **A map without pointers, whose entry becomes an ordinary lock when another owner needs its key** | Waits, deadlocks and savepoints are unchanged. About 48 instead of 176 bytes, and no work for the garbage collector |

The limit now follows the memory for requests, at 2.7 million locks for each GiB. The table of recent changes is approximate, and a statement that locks
thousands of new rows at each attempt would always find one that seems changed. It is therefore exact while such a transaction is open. Traffic that updates its
new rows at once can still outrun every attempt, so the fourth locks the table.

On three shared cores, a block updated a million rows beside 2,000 inserts and 100 updates of other rows a second, in one run. The statement took 6.4 s and the commit 5.2 s.
The inserts kept their rate, at a mean latency of 2 to 13 ms in periods of 3 s, against 1.2 to 1.9 ms otherwise.

**The first escalation lost a parent.** A large `DELETE` locked its own table instead of its keys, and an insert into a child table needs neither. It now also
locks the child tables.

## Violations that wait

A plain `INSERT` now waits for an open deletion of its key, and the deletion of a parent for that of its children. The failed row comes from
SQLite's registers. The remover holds a further lock that nothing else takes: waiting on the value's own lock would also have waited
for `FOR UPDATE`, which PostgreSQL does not.
