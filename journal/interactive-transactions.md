# Interactive transactions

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
