# Deterministic apply

Status: superseded

## Problem

Replicas apply one log in different batches, with different caches and restarts. Results must be equal, and page bytes should be too, because a snapshot transfers only the pages that differ. `docs/sql.md` has the list of sources and their treatment. This entry covers the hard ones.

## Limits

A runaway write must fail at the same point on every replica. SQLite's progress handler cannot provide that on a long-lived connection: its phase carries over between runs of a cached statement, and it also counts schema loads, recompilation and the nested statements of FTS5. Memory use depends on the page cache and on fragmentation.

Considered and not built:

- Count only the callbacks of the top-level statement, recognized by the stack depth. It is exact, but nested work and the size of values are free, and it does nothing for memory.
- Let the leader log an abort after a wall-time limit. A faster follower may already have committed the statement.

Chosen: the result of a transaction is defined as what a new instance of SQLite computes. The resident connection runs under 1/32 of the work limit and 1/7 of the memory limit. If it exceeds those, the transaction is rolled back and runs again in a new instance. Replicas may disagree about whether to escalate, but never about the verdict. At most 6 million steps are wasted.

Since the deciding instance is reproducible, it can charge for anything: page accesses, allocations, file bytes and function arguments. A recursive CTE that appends to a string does quadratic work in few instructions, and would otherwise run far longer than the others. CPU time to reach a limit of 400 million steps, on a busy 2-core machine:

| Runaway | CPU time |
|---|---|
| Counting an endless recursive CTE | 13.9 s |
| `hex(randomblob(1000000))` for each of its rows | 7.6 s |
| A string that grows in each iteration | 2.7 s |

14 s was too long, so the base limit became 200 million. `engine-review.md` has the later changes to the limit and to the charges for large values.

Schema changes take the same path, which also discards the in-memory order of new indexes and triggers, the loaded statistics and any PRAGMA. A schema change costs about 2 ms of CPU and the writer's page cache.

Two limits came from reading the code for ways to stop every replica. A schema that commits but that the smaller resident connection cannot load would do it, so schemas are limited to 64 MiB. So would running out of memory inside `COMMIT`, so statements leave 128 MiB unused.

## Page bytes

SQLite does not write a freed page, so its content depends on whether an earlier change to it was committed. `secure_delete=ON` zeroes it. The change counter is stored as zero, and each reader is shown its own counter.

## Evidence

`TestResultsAndPagesDoNotDependOnBatchesOrRestarts` applies 300 random requests to two engines: one in random batches, the other one at a time, with restarts and at times in new instances only. It compares every result and every page after each batch. 60 seeds pass (`-determinism-seeds 60`). With one measure removed, this many of 6 seeds failed in the first version of the test:

| Removed | Failing seeds |
|---|---|
| Resetting the counters for each request | 6 |
| Individual commits for virtual tables and deferred keys | 3 |
| `secure_delete=ON`, replaced by `FAST` | 1 |
| Leaving a group after a random rowid | 0 |

The zero exposed a bug. We had assumed that every journal draws its checksum seed from SQLite's generator, but an in-memory journal does not. The resident connection therefore chose other random rowids than a new instance, and replicas that disagreed about escalating would have diverged. The test never compared those two tiers. It does now, and a random rowid always escalates.
