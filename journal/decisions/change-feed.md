# Followers derive the change feed from pages, and copy each other's gaps

Status: current

## Problem

The log holds changed pages, not rows. A feed must cover every kind of write, cost the one writer nothing, and outlive clusters in which every disk is replaced within two minutes.

## Where rows come from

| Option | Verdict |
|---|---|
| Triggers and an outbox table | Doubles the writer's work, and a reader that follows generated keys skips rows that commit out of order |
| The writer logs rows beside the pages | Loads the writer and the leader's network, which are the two limits of the rated load. Long writes, restores and `VACUUM` would each need their own hook |
| Each node compares the two versions of each changed b-tree (chosen) | One path for all writes. The price: a batch is the net effect of a group commit, not one transaction |

A page does not name its table, and a b-tree changes in place, so an unchanged parent can have changed children. The tracker keeps each page's parent, loaded from interior pages only.
An update that keeps the size of a large row changes only an overflow page, whose owner is unknown. Rejected for that: hints from the writer (a format change and writer time), turning off SQLite's overwrite
(larger changesets for everyone), and scanning all leaves at the start (reads the database after each restart). The leaves are scanned at the first step that might have such a change.

## Where changes wait

| Option | Verdict |
|---|---|
| Keep the Raft log and an old version back to the oldest slot | A stalled consumer pins pages without bound, and a replaced node has neither |
| Replicate the decoded rows through Raft | The leader would carry them after all |
| A local log of decoded batches, whose gaps are copied from peers (chosen) | Batches are equal everywhere, so a consumer can change nodes at any index. Retention is a file size |

- A follower that falls 4,096 steps behind stops applying, which delays no commit. A leader drops steps instead, and with five voters does not decode at all while its followers are a majority.
- A node is ready only once it has copied its gap ([feed-1](../bugs/feed-1.md)).
- While a slot exists, a follower publishes each changeset by itself, where it could otherwise merge those of one append.
- A loss is declared only when every member has answered. Otherwise a stream fails as unavailable, and the client retries.
- A slot on a quiet table would pin the changes of the others. `ScannedIndex` lets the cluster skip a range without moving the position that the consumer has stored.

Since readiness waits for it, the speed of that copy matters. A backlog of 481 MiB, three nodes on two cores, one run each:

| Copy | Seconds |
|---|---|
| Decode and encode each event | 14.1 |
| Store a whole segment as it is, after verifying its checksums | 9.9 and 11.3 |
| Also send the bytes without JSON, which took 74% of the profile | 3.1 |

The guess that the events were the cost was mostly wrong. Only the partial segments at both ends of a gap are still decoded. The copy is not paced by the clients' latency, as a snapshot is.

## Cost

Five nodes and the generator on one shared 32-core machine, 0.4 GB, the rated load for 38 s without churn, and one consumer on a follower. One run each, so the differences in the last three rows are within the noise that other runs have shown.

| | Without a slot | With the consumer |
|---|---|---|
| Lag from the leader's commit time to the consumer, p99 in ms | | 5.0 with 0.4 stolen cores; 33 with 9.8 |
| Cores of the leader | 9.46 | 9.63 |
| Cores of a follower | 1.56 | 1.78 |
| The job's p99 for reads and writes, ms | 0.43; 2.88 | 0.45; 3.20 |

An initial snapshot delivered 850,000 rows per second. The lag was not split into stages.

That was before the archive and the commit times changed, so it was repeated at d7d341f5: a quiet 32-core machine, 2 GB in a PostgreSQL database, three alternating runs of 36 s,
at most 0.2 stolen cores. The consumer, on the same machine, decoded 15,900 rows a second.

| | Without a slot | With the consumer |
|---|---|---|
| Lag at the median; at p99; at most, ms | | 3.3 to 6.6; 11.6, 12.9, 6.5; 51 |
| Cores of the leader | 9.86, 10.08, 9.38 | 9.99, 9.98, 10.69 |
| Cores of a follower | 1.46, 1.51, 1.51 | 1.75, 1.85, 1.76 |
| Read p99, ms | 0.80, 0.92, 0.84 | 1.05, 1.34, 1.23 |
| Write p99, ms | 6.97, 4.99, 4.54 | 5.05, 5.70, 4.74 |

The leader's median is inside the range without a slot, and one run is above it. The read p99 is higher in all three. A read waits for two followers' confirmations, and they
now decode on the same cores; that explanation was not tested.

## What a consumer sees

- Two updates of unique values in one batch can need each other's old value, and their order is gone. They become deletions and insertions.
- A schema change under which the stored values do not continue becomes a truncation and all rows. That is slow but cannot be wrong.
- A table that the user may not read ends the stream. Omitting it would leave a copy that looks complete.
- pgoutput sends only the messages of version 1, since a batch is always complete. A subscriber's `SNAPSHOT 'use'` maps to the version of its transaction, whose index is the consistent point.
  Exported snapshots would need a version shared between connections, which can be on different nodes.

## Failures and wrong guesses

A model-written review ran a strict mirror through double wipes beside a stalled consumer, pauses, a power failure, restores, a rollback of all disks, recoveries, switchovers and a promotion. No change was skipped or repeated.
It found that a dropped slot gave an error without the reason `position_lost`, which is fixed, and that a recovery from the former leader of five voters loses every position that is behind. That is the price of sparing the leader, and the manual says so.

- Different records can hold equal values, such as a row before and after it gains an added column. Those gave updates that changed nothing.
- The catalog's `clone` listed its fields by hand, so the next schema change dropped all publications, and the subscriber silently stopped. It now copies the struct.
- `quorate recover` applied the end of the log without decoding it, so every recovery lost every slot. It was a refusal and no skip, and only a test of a *surviving* position showed it.
- A node that applies many entries at once, as after a restart, did not notice a slot created among them. A standalone node that lost power before its first checkpoint had a gap. A creation now
  commits an entry at which every node publishes.
