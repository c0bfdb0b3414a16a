# Idempotency keys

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
