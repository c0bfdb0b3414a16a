# Idempotency keys

Status: current

## Problem

Every benchmark write and every forwarded write carries a key, so a key must cost a small part of the writer's 22 µs. Keys are replicated state: they must survive restarts and travel in snapshots.

## Options

1. A SQL table with an index on the key. Not built. Each write would add a random b-tree insertion and a deletion, about as much work as the freight transaction itself, and two random dirty pages. SQL and backups would have to hide the table.
2. A FIFO ring of records in its own page space, with a hash index in memory. A freight record takes about 40 bytes, so 100 writes dirty one page. The index is 32 MiB of 64-bit slots that the garbage collector does not scan, and is rebuilt at start.

We chose the ring. Eviction depends only on the log, never on a clock.

The cost of a key is below the noise of the writer benchmark on a busy machine: 17.4 to 21.9 µs per transaction with keys, 19.2 to 23.5 µs without, and in one later run 16.6 against 13.0 µs. `BenchmarkFullRing` gave 2.3 µs per key and 1.1 s to rebuild the index of 2 million keys. Both are wall time at a load average near 50 on 2 cores, so they are upper bounds.

## What failed

- The first version (a3098be) kept results of up to 256 KiB in the ring with the keys. A model-written review noticed that 512 such results evict every key within about a second, after which a retry runs twice. Results above 100 bytes now go to a second ring. Losing a result makes a retry an error; losing a key would duplicate a write.
- Early runs showed keys costing 5 to 12 µs. They were too short to amortize the first-touch page faults of the index, which is the likely cause. The benchmark now warms the index.

## Retries after eviction

The ring holds at least 1,048,576 keys, which is about 23 s at 45,000 writes per second, and the Go client retries for 30 s. `TestRetryDoesNotRunAfterItsKeyWasEvicted` commits a write, then 2,097,152 other keys, then the retry. It stored the row twice. Forwarding nodes had a limit of 15 s of wall time, which assumed a maximum write rate and ignored delays after the check.

| Option | Verdict |
|---|---|
| A larger ring or a shorter retry timeout | Moves the limit. A paused process passes any limit |
| The retry carries its age or the client's time | A delayed message understates the age, and a fast clock hides an eviction |
| A new command version carries a log position, and `Apply` compares it with the oldest key's | Exact, but a follower of release 0.1.0 stops at the first such entry. Retries follow leader changes, which every rolling upgrade causes |
| The position is part of the key | Needs no new field, but does not protect a client's own key. Wrapping that key fails too: an old leader would store the wrapped key and a new one look up the plain key |
| **A retry names an index that had committed before its first attempt, and the leader refuses to append it too far beyond that index** | Chosen |

An entry adds at most one key, so the distance between two log indexes bounds the evictions between them. The decision needs no clock and no new state, the log format is unchanged, and the serial writer runs no new code. A first attempt costs one atomic load, and is never refused, so an outdated index can only turn a retry into "outcome unknown". The bound is conservative: entries without keys count too.

A forwarding node takes the index from the leader's report, four times a second. Its own applied index would be useless on a learner that waits for a snapshot. The Go client takes it from its last write, or else from `/status`.

A wrong guess: the first version read the commit index from `replicator.State`, which zeroes its indexes so that it rarely changes. The reproducing test caught it. The next version (c7cdbe2) checked the index before it queued the retry, with a margin of 131,072 entries, which assumed that the goroutine is not delayed in between. `Replicator.ProposeWithin` now checks under the lock that assigns the index.

What it costs: during a rolling upgrade, a leader of release 0.1.0 refuses a marked write from an upgraded node as malformed. That node then checks the index itself, with a margin, and sends the write unmarked ([review](storage-review.md)). What stays: an unmarked write under an evicted key is indistinguishable from a new write with bounded memory.
