# Executing on the leader and replicating page patches

Status: current

This reverses [statements-or-effects.md](statements-or-effects.md).

## Problem

Release 0.2.0 logged SQL text and ran it on every node. A mistaken `UPDATE` was committed before anyone knew
that it was slow, so it could not be canceled and came back after every restart. One write could exceed the
memory of all replicas at once. The meaning of the log depended on the build of SQLite, and a learner replayed
no faster than the leader executed.

The first experiment had rejected page changes for two reasons that no longer hold: its encoder could not
express a shifted range, and it ran on the writer's thread.

## Decisions

**Discarding a sealed version.** Three options:

| Option | Result |
|---|---|
| Unlink the version's cache frames and revive the frames that it superseded | Not built. Those frames may have been handed to other versions, flushed or evicted, and a transaction may still pin the version |
| Give the published version its own table on disk and drop the whole cache | Not built. It costs a flush and a cold cache at every leader change |
| Write the published pages over the changed ones, and publish that as a new version | Chosen. It needs no new invariant of the cache, and its cost is the size of the discarded change |

**When to discard.** The design said: when the term ends. The first draft did, and reading it showed a fault. A
leader does not apply the parts of its own large change, because it already has the result. If it is deposed
between two parts, discards the version, and the next leader then commits the remaining parts, it lacks the
first ones. So sealed versions stay, invisible, until an entry of a later term commits. Only that entry proves
that they never will, and the same entry lets the node tell their clients "not executed".

**Answers without a change.** An error, a write of no row and a repeated key all depend on uncommitted state.
The design allows a read confirmation for them. They join the next batch instead, which may be an entry of a few
bytes. That costs the fsync that 0.2.0 also paid, and leaves one rule instead of two.

**When to seal.** Sealing after every write would make about one entry for each write at the rated load, each
with the same few hot pages. The writer seals only while fewer than two batches are unfinished, as 0.2.0 did
for appends, and keeps executing meanwhile.

**Rollback without a journal.** The page store has a savepoint before each transaction, so a failed one is
undone by dropping its pages and the connection's cache. The three tiers of 0.2.0 became one connection. It has
a journal only after it met a `SAVEPOINT`, a replayed statement that must fail, or a failure beside a virtual
table. A large `DELETE` therefore needs no temporary space.

Schema changes now run on that connection too, and it reloads the schema lazily. CPU time for separate
`CREATE TABLE` transactions, by `BenchmarkSeparateSchemaChanges`:

| Tables | 0.2.0 | Now | sqlite3 in memory |
|---|---|---|---|
| 500 | 2.3 s | 0.09 s | |
| 2,000 | 53.1 s | 0.47 s | 0.25 s |
| 10,000 | Not run | 10.4 s | 9.5 s |

The first and last columns are from the review of 0.2.0. What remains quadratic is SQLite's own scan of its
schema table. Keeping the connection broke one test: FTS5 caches the statement that changes its settings, so the
authorizer no longer saw a second change, and a rolled-back setting stayed in effect. The connection now closes
after such a transaction.

**Statements that never poll.** `instr` on two large values, a regular expression or the compiler can run for
hours without calling the progress handler. 0.2.0 estimated their cost in advance, in about 450 lines that
missed some cases. Now a supervisor makes the instance's linear memory inaccessible with `mprotect`, and the
next access traps. A mutex keeps that from happening while our own code uses the memory, where a trap could
leave the page store's lock held. It covers every function, and reads too.

**Membership history.** Each node used to write it into pages, which only the leader may now change. If the
leader wrote every event, one that died first would lose some. Each node therefore keeps recent events in the
version's metadata, and the leader moves them into pages sixteen at a time.

## Simulation

`node/pipeline` holds the rules without I/O, and the simulator runs it over a hash in place of pages. Each of
eight mutations, one for each rule, is caught by a random seed below 200. The plan was to simulate
first. The simulation came after the pipeline, and found no fault in it.

## Measurements

Five nodes on one 32-core machine, 2 million shipments, three alternating runs of each, 4 s at saturation.

| | 0.2.0 | First version (06c4a8d) |
|---|---|---|
| Skewed writes per second | 63,200 to 67,700 | 47,500 to 52,500 |
| Leader's CPU per write, µs | 80 to 83 | 95 to 104 |
| A follower's, µs | 27 to 32 | 20 to 24 |
| Write p99 at the rated load, all voters present, ms | 3.9 to 6.3 | 3.5 to 5.6 |
| The same during a catch-up | 9.0 to 11.7 | 9.6 to 14.9 |

That version also had the typed front end and rowid reservation, so not all of the loss belongs to patches.
[Later tuning](writer-headroom.md) reached 77% of the old throughput, where the aim was 85%.

Bytes for each skewed write, from one 10 s run of three nodes on 2 cores with 200,000 shipments. They are the growth
of a follower's `peer_received_bytes_total` and `storage_written_bytes_total`, divided by the run's average rate.
Of the 8,000 writes/s offered, 0.2.0 sustained 6,500 there.

| | 0.2.0 | Patches (87de03a) |
|---|---|---|
| Log, with message headers | 215 | 270 |
| Checkpoints | 140 to 150 | 180 to 190 |

We keep patches despite the quarter more bytes and the lower peak. The peak is six times the rated load, and only
this design can cancel a write, bound its memory, and let a learner replay faster than the leader executes.
