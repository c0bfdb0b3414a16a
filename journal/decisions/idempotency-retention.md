# Retaining idempotency keys for 15 minutes

Status: current

## Problem

0.2.0 kept one to two million keys, which is 2 to 4 minutes at the rated load: shorter than an application's
retry after an incident. 15 minutes is 7.2 million keys. Three things in the old ring did not scale or survive
the move to [page patches](page-patches.md):

- Its size was part of the page layout, so it could not be a flag.
- Its index was maintained by executing writes. Followers no longer do, and rebuilding the index takes over a
  second, which a new leader cannot afford.
- A marked retry was checked by counting log entries, and an entry is now a batch.

## Options

| Option | Why not |
|---|---|
| A larger fixed ring | The disk fills up to its size whatever the retention |
| A ring whose wrap point moves | Larger records in a new lap overwrite more keys than they add, so no count is guaranteed |
| One hash table for each generation of keys | A lookup costs one cache miss for each generation |
| Followers delete evicted keys from a probing table | They must read each record before a patch overwrites it |

Chosen: a queue of 8 MiB blocks listed in one directory page, and a two-choice hash table whose slots become
vacant by themselves once their offset is behind the tail. Eviction is one change of the directory, and a
follower only inserts, every 100 ms. Each block records a bound on its log indexes, which decides marked retries.

## Cost

`BenchmarkFullTable`, 7.2 million keys with 14 bytes of results, one run on a busy 2-core machine:

| | Small pages | Huge pages |
|---|---|---|
| Look up and add one key | 0.92 µs | 0.67 µs |
| Build the index at a restart | 1.25 s | 1.09 s |
| Index memory | 96 MiB | 96 MiB |
| Pages | 280 MiB | 280 MiB |
| Keys that found both buckets full | 0 | 0 |

Huge pages stay. The price is that a node touches all 96 MiB after its first few hundred keys.

## Restores

After `restore --overwrite`, 0.2.0 answered a replayed write with its first result although the row was gone.
A restore now forgets every key. Answering "reverted" for each would be more precise only if the node knew which
writes the backup holds, and a SQLite file does not say.
