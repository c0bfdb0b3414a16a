# Interactive transactions

Status: current

Release 0.3.0 replaced the priority lock described here by `rowid-reservation.md` and `row-locks.md`. The [last section](#speed-without-the-priority-lock) has the results. A commit no longer repeats every query ([commit-path.md](commit-path.md)), and there is a second level ([read-committed.md](read-committed.md)).

## Problem

`BEGIN ... COMMIT` must be strictly serializable, and an idle transaction must not block the single writer.

## Design

A transaction runs on a private overlay of one version. Its commit command holds the statements, their times, one seed and a digest of each result. Apply repeats the statements and rolls back if a digest differs. Validating results, and not pages or rows, lets commuting writes commit together: two increments of one balance never conflict.

Three details were needed for that:

- The last inserted rowid is not in the digest and is not reported. Otherwise any two inserts into one table would conflict.
- A failed statement is logged too, because a unique violation reveals that a row exists.
- A partly read result is validated for the rows that were delivered.

## Starvation

`TestPriorityLockPreventsStarvation` runs the real engine in simulated time: 8 interactive clients that retry, 8 clients that send the same work as one-shot requests, a 150 µs round trip, 500 µs per commit, 200 ms in all. SQL takes no time in this model, so the counts compare designs and are not throughput figures.

| Workload | Lock | Commits | Conflicts | Most in a row | One-shot writes | Slowest one-shot write |
|---|---|---|---|---|---|---|
| Read, then update; Zipfian over 1,000 rows | no | 536 | 1,150 | 55 | 2,461 | 0.5 ms |
| | yes | 691 | 154 | 1 | 1,239 | 1.9 ms |
| The same on one row | no | 0 | 1,687 | 212 | 2,461 | 0.5 ms |
| | yes | 159 | 161 | 1 | 1,240 | 1.3 ms |
| `INSERT ... RETURNING id` | no | 0 | 2,002 | 252 | 2,461 | 0.5 ms |
| | yes | 181 | 0 | 0 | 1,393 | 1.7 ms |

Pure optimism starves completely in two of the three cases, and the third is what most ORMs send for every insert.

The cure is a priority lock on the leader. Its holder waits until the admitted writes are applied, repeats its statements so far on the latest version, and keeps other writes from being proposed until it commits. A retry takes it at its first statement. An insert that returns an integer column takes it on the first attempt, because such clients seldom retry. Timers take it away from an idle or slow holder. It affects only progress: every commit is still validated in the log.

Transactions queue in front of the lock, and only the first competes with writes. With a single FIFO, a one-shot write would wait for every queued transaction.

## Costs and alternatives

Closed-loop one-shot clients lose half of their rate while the lock is in constant use, and holders commit one at a time. A first attempt that reads a contended value still fails: 18% of all attempts in the Zipfian case.

Not built: a lock per table, which needs the tables of every one-shot write before it is proposed, triggers and cascades included, and then deadlock handling. Also not built: releasing the lock when the commit is proposed instead of applied, which needs the proposal's position in the log.

## A commit across a leader change

A follower closes its link when the leader changes, so every forwarded `COMMIT` in flight ended with 40003, even in a planned transfer. Few applications handle that code. The tests in `forwarded_transaction_test.go` reproduce it.

| Option | Verdict |
|---|---|
| Resend the commit | The statements and their observations are on the old leader. Copying them to the follower would double the traffic of every transaction |
| Give the commit a key, and look the key up on the new leader | Absence proves nothing: the commit may still be on its way to a node that leads again |
| **Give the commit a key, and propose an empty request under the same key** | Chosen. The log orders the two, and the second is refused. A conflict does not store its key, so a stored key means that the transaction committed |

It needs no new kind of command. A forwarded commit now takes one slot in the ring of keys. The empty request is a marked retry (`idempotency.md`), so an evicted key gives 40003 and never a false 40001. A client's own key is left alone, because the empty request would use it up and its retry would then be refused.

## Speed without the priority lock

Five nodes, or PostgreSQL 18.6 with four standbys, shared one virtual machine of 32 cores with the generator. Its host was busy: most runs lost 5 to 9 cores to it, and the same case varied by a factor of 2. Each figure is one run of 2 to 4 s, in transactions per second at the best connection count.

| Load | Quorate | `READ COMMITTED` | `SERIALIZABLE` (conflicts) | Stolen cores |
|---|---|---|---|---|
| Interactive, Zipfian, 1,000,000 shipments | 23,251 | 3,596 | | Not recorded |
| The same on 200,000 | 20,148 | 2,984 | 1,739 (70%) | 5 to 9 |
| Uniform keys, 200,000 | 15,470 | 10,513 | | 5 to 9 |
| Read-modify-write, Zipfian, 1,000,000 | 4,518 | 2,758 | | Not recorded |
| The same on 200,000 | 2,056 | 1,302 | 1,873 (71%) | 5 to 9 |
| `tpcb-like` at scale 100 | 17,997 | 3,443 | 2,652 (36%) | Not recorded |

Quorate's conflict rate was 0.00% in each. Most of its lead comes from increments of a busy row, which PostgreSQL serializes and Quorate does not: with uniform keys the ratio is 1.5, and 0.74 at 64 connections. The slowest read-modify-write took 0.42 s, against 2.9 s. Through followers the second row reached 15,732 on 1,000,000 shipments (6.4 cores stolen).

### The main job misses its target

| Rated load with interactive writes | Stolen cores | Write p50 | Write p99 | Read p99 |
|---|---|---|---|---|
| No churn, 0.4 GB, 6 s | 1.1 | 7.5 ms | 14.6 ms | 4.5 ms |
| 8 replacements, 2 GB, 133 s | 5.7 | 26.6 ms | 729 ms | 664 ms |
| Of these, the 33 s with all voters | | | 56 ms | 18 ms |

The target is 20 ms. No request failed, and the only conflicts were 99 at the two leader changes. Those changes set the p99: writes resumed after 150 ms, but requests then queued for up to 1.2 s. Two causes are suspected and neither was tested. The leader used 12.0 cores, which is its processor limit. A new leader also opens a SQLite instance for each waiting transaction at once.

### Where the time goes

At saturation (30,007 per second, 1,000 connections, 0.6 cores stolen) the writer is the limit, at 33 µs for each transaction. The leader spends 511 µs in all: about 130 in the private execution, 115 in system calls and 55 in the scheduler. With 32 clients on one core, `BenchmarkInteractiveTransaction` needs only 16 µs in the writer and 33 outside it, probably because fewer instances share the processor's caches.

| Change | Result | Kept |
|---|---|---|
| Close idle connections by age, not above 256 | 1,000 connections: from 3,197 (5.6 cores stolen) and 15,369 to 30,007 per second. Opening and closing had been 27% of the leader's time | Yes |
| Keep `ROLLBACK` prepared | Removes 1.4 µs of parsing from the profile | Yes |
| Allocate the log once, reuse the digester | From 45 to 38 allocations | Yes |
| Keep unchanged pages in the private cache | Median 66 µs against 74, with ranges of 53 to 77 and 69 to 88 | No |
| No journal on the private version | Median 70 µs, range 48 to 78 | No |

In five alternating runs of the benchmark, none of the last four differed from the baseline (53 to 82 µs) by more than the noise. The last two were experiments of a few lines that ignored failed statements, and neither relieves the writer.

Not built: skipping the confirmation round at `BEGIN`, because a transaction that rolls back would have shown a stale read; and sending `BEGIN` with the first forwarded statement, which saves one of five round trips between nodes but turns an outdated schema, now retried unseen, into a conflict.

## CPU time in release 0.4.0

`BenchmarkInteractiveTransaction` ran with `-shipments 20000 -cpu 1` on a shared machine of two cores with a load average of 6 to 49. Alternating runs varied from 55 to 72 µs and showed no difference between the variants. Running the variants at the same time, so that they share the disturbance, did.

A profile of the baseline (10.3 s, which includes loading) had 47% in the clients' private execution, 27% in the writer's replay and 12% in the encoder. SQLite's allocator took 9.5% of the whole, because each run of a statement allocates its cursors again, and `RETURNING` opens a transient b-tree.

| Change | CPU µs for each transaction, three simultaneous runs | Kept |
|---|---|---|
| Baseline | 128.7, 123.4, 109.3 | |
| Keep up to 48 KiB of freed blocks by size (`blockCache`) | 122.2, 112.8, 103.2: 5 to 9% less. In a profiled pair, the allocator fell to 4.4% and the writer's replay from 2.74 to 2.29 s | Yes |
| In addition, embed the first log entries and size the parameter slices | 123.5, 114.4, 111.8: no gain from 5 fewer allocations | No |

After these runs the size classes were shifted by the allocator's 4-byte header, because the first version made small blocks up to 16 bytes larger.

Two changes remove round trips between nodes, and were counted but not timed. A `READ ONLY` transaction on a current follower forwards nothing. The `COMMIT` of any other forwarded transaction without writes or locks no longer waits for the leader.

What remains in the private execution: its rollback journal (8% with the rollback) and copying pages into an empty cache (5%). Neither relieves the writer. The cluster's p99 and its ratio to PostgreSQL were not measured with these changes.
