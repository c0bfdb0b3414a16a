# Read committed

Status: current

## Problem

Applications for PostgreSQL assume that a transaction waits and does not fail, and have no retry loop. Under validation, one that
read a busy row needed 21 retries, and `SKIP LOCKED` served one worker at a time. The package `transaction` documents the design.

## Options

These were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| What does the commit repeat? | The changed rows, with a hash of each old row | The statements: a write that reads unlocked rows would change other rows than it reported |
| Where do uncommitted rows live? | In private pages, rebuilt from the log on a newer version. Short transactions now use [write sets](write-sets.md) | In the shared tree with visibility rules: a second storage engine |
| When does a statement lock? | After it has run, with its result withheld | During it: the wait would occupy a connection, and could not move to a newer version |
| How does a statement see later commits? | It moves only if a page that it read has changed | Moving before each statement, which is quadratic in every transaction |
| Busy counters | An increment shares its lock until a later statement depends on it | Locking as PostgreSQL does, which gives its 674 per s below |
| Locks at a leader change | Taken again from the client's node, and refused if anyone may have used them | Replicating each lock, at a commit for each statement |

One recorder (`rowchange`) replaced the six row hooks first, because the log of rows and the keys of locks are two more consumers.

## Results

The conditions are those of [commit-path.md](commit-path.md). Release 0.5.0 is serializable. The others are at read committed.

| Load, per s | 0.5.0 | Now | PostgreSQL 15 |
|---|---|---|---|
| Read one of ten busy rows, work 5 ms, insert; 32 connections | 183, with 22 retries each | 3,962 | 4,085 |
| Queue with `SKIP LOCKED` and 10 ms of work; 32 connections | 81 | 2,252 | 2,327 |
| `orders` that selects all columns, 10 warehouses | 1,497, with 0.06 retries each | 1,922 | 2,309 |
| `orders`, 64 warehouses | 3,216 | **2,060** | 2,647 |
| pgbench's TPC-B at scale 1, 64 clients | 14,958 | 10,041 | 674 |
| `orders` in a burst of 24 times the peak on 2,000 connections: at the leader; on all nodes | 0 to 500 | 2,100; 2,300 | |

No transaction at read committed was retried outside the burst. A query that locks nothing confirms the leader, 15 times in each
of `orders`, which is the largest difference from the serializable level. A lease on the leadership would remove it, but would make
reads depend on clocks.

## Checks

`TestPostgreSQLPermitsEachHistoryAtReadCommitted` replays seeded histories with leader changes on PostgreSQL, which must give the
same results without waiting. It passes 400 seeds, and fails under the mutations `SkipRowLocks` and `SkipStatementValidation`. It found:

- no table lock for a write of no rows, or through a cascade;
- a change of a key from NULL that did not wait for `FOR KEY SHARE`;
- an increment that lost its exclusive lock at a leader change;
- a false conflict for a transaction that replaced the newest row of a table without an integer key.

A model reviewer then ran applications' patterns against both servers, and found what the generator lacks: schema changes that did
not wait for writers, `ON CONFLICT DO NOTHING` that skipped a row whose deletion was open, and two false deadlocks of increments.
These are fixed. **Wrong guess: that a plain insert does not depend on an earlier increment.** Its foreign key shares another row.

The fault harness checks this level in both kinds of database, and advisory locks (`history.CheckReadCommitted`). It catches the mutations
`SkipRowLocks`, `SkipStatementValidation`, `SkipReadValidation` and `ShareAdvisoryLocks` in 3 s of load each. A dropped row lock loses no update,
because the commit compares the old row, so the check also needs the intervals in which committed transactions held their locks. Two clusters
passed 126 rounds with 62 replacements and about 11,000 commits of each workload. With write sets, one passed 97 rounds with 97 replacements and about 6,000 commits of each.
HTTP and libSQL have no interactive transactions at read committed.

**That harness then found a lost lock.** A leader released the locks of a transaction whose node was cut off, and others changed the row. After the next
election the transaction resumed, because the new leader had seen no change of that row. A written row would have failed its hash, but a locked one has none.

| Fix | Verdict |
|---|---|
| Hash the locked rows too | It misses a holder that wrote other rows under the lock. Not built |
| Draw a new ID of the leadership at each such release | One lost node would fail all older transactions at the next election. Not built |
| Release only once a record of it has committed | It delays every deadlock's survivor by a commit. Not built |
| **Release at once, and add the holder to a record in the next batch** | A later holder that has not written waits for that batch at its commit |

The history check also runs `READ ONLY` transactions, which followers execute, and PostgreSQL's simple queries. It does not use libSQL's cursor endpoint.
These runs of it passed, each with two clusters on four cores, all kinds of fault, and HTTP and both forms of the PostgreSQL and libSQL protocols:

| Build and configuration | Rounds | Replacements | Commits at read committed, with advisory locks |
|---|---|---|---|
| d8fe4dc1, with frequent snapshots | 282 | 301 | 31,454 |
| d8fe4dc1, with TLS, users, an archive and a memory limit | 206 | 207 | 12,943 |
| b3d51eda, after [the last fix](../bugs/failing-write-livelock.md) | 172 | 168 | 21,128 |

The last reviews found four more faults, each of which now has a test:

| Fault, and who found it | Cause | Fix |
|---|---|---|
| A transaction from before a restore committed after it and a failover, with values of the replaced database. The promise check | The leadership's ID stayed the same across a restore, so the next leader took the locks as inherited | 24 bits of that ID come from the last restore's ID. A resumption compares them, which needs no new field in the log |
| A serializable transaction committed a sequence value from before a restore. The same | Its repetition uses the logged value, so no result differs | A restore ends it too, in a PostgreSQL database. **Our first fix compared schema versions, and missed the failover** and a transaction that began between the restore's epoch and its publication |
| `FOR UPDATE` and `DELETE` waited for as long as increments of the row overlapped. The same | An increment also shares the row's unique values, and shared locks overtake a queue. The order of the keys is that of their hashes | An exclusive request takes first the keys that increments hold. Beside five looping clients the wait fell from 1.2–1.4 s to 0.03 s |
| 40001 after two leader changes 7 ms apart. A test that failed once in 35 runs | The record that names the leader was stored in the background | The first transactions of a term wait for it |

With other seeds, the comparison with PostgreSQL failed in 2 of about 70 runs. By reading, the test had put two statements that ended in one step in the wrong order; neither history was replayed.

A model-written driver ran long updates of 60,000 rows beside increments, locking and serializable transactions, in both kinds of database, with and without schema changes and leader transfers. In 21 runs of 20 to 40 s every row had exactly the acknowledged changes.
A few writes outside transactions got 40003, only in runs that had both schema changes and transfers. None of them had taken effect; the cause was not traced.

## Isolation specifications

60 of PostgreSQL's specifications, from its development branch, ran on both servers through a model-written runner outside this repository, with up to 40 permutations each.
It compared results and waits. The others use partitions, `VACUUM`, statistics, serializable sessions, sleeps or concurrent builds. The classification is a model's,
from the first three differing permutations of each. Before the fixes below, 32 were the same.

| Outcome | Specifications | Does an application see it? |
|---|---|---|
| The same in every permutation | 35 | |
| They use a feature that is refused | 8 | A clear error |
| A query, or `ACCESS SHARE` before the first write, takes no lock | `alter-table-4`, `timeouts`, `deadlock-simple`, `-soft`, `-soft-2` | It answers as if it had come before the lock, instead of waiting |
| The same for `nextval`, for a statement that waits for an advisory lock, and for rows of the catalog | `sequence-ddl`, `alter-domain-validate`, `intra-grant-inplace` | Likewise. `ALTER SEQUENCE` gets 40001 if later values have passed its new bound |
| An update overtakes an increment | `eval-plan-qual-resjunk` | By design; the increment has revealed nothing |
| A statement that has waited starts again on a later version | `insert-conflict-do-update-3`, `eval-plan-qual-trigger` | It answers as if it had arrived later |
| `REPEATABLE READ` is serializable here | `read-only-anomaly`, `fk-concurrent-pk-upd`, `lock-update-traversal` | More 40001, at a level that needs a retry loop anyway |
| Plans, or the order in which the runner noticed two answers | `merge-join`, `deadlock-hard`, `tuplelock-upgrade-no-deadlock` | No |

Making queries wait for `ACCESS EXCLUSIVE` was rejected: every read on a follower would have to ask the leader's lock table.

| Fixed | Cause |
|---|---|
| `FOR UPDATE` waited for `CREATE TRIGGER`, a new foreign key and `SHARE` | A table had one lock with three modes. It now has four locks, which give all eight modes exactly, and a statement still takes one |
| **An application got 40P01 beside `ADD FOREIGN KEY`** | The change held one table while it waited for the other. It now releases both, and asks for them in one request, which yields at a deadlock |
| A write failed on a constraint whose removal was open | Only a successful write took its table's lock |
| 40001 after a violation of a deferred foreign key | The commit repeated the statement. It now applies its rows with the foreign keys on, unless one has cascaded |

## Remaining

[write-sets.md](write-sets.md) has the present private copy, [long-transactions.md](long-transactions.md) covers long, large and schema-changing transactions, and
[sql.md](../../docs/sql.md#differences-from-postgresql) lists the differences. [read-committed-5](../bugs/read-committed-5.md) and [read-committed-6](../bugs/read-committed-6.md) are open.
