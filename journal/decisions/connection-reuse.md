# Opening fewer SQLite instances

Status: current

## Problem

Two latency targets were missed, and opening SQLite instances was the suspect for both.

- Each schema change closed and reopened the instance of every reader and transaction. Under the rated load,
  `ANALYZE` and `DROP INDEX` made writes wait for 40 and 99 ms ([online-jobs.md](online-jobs.md)).
- A new leader has no idle connection, so each queued transaction opened its own. At 8,000 interactive transactions
  per second, requests waited for up to 1.2 s.

Closing and opening one instance takes about 530 µs of CPU time with the freight schema. The first guess was that
`mprotect` dominates. It does not: an open makes 4 or 5 such calls, and all system calls together are 16% of the
profile. Loading FTS5 and R-Tree is 24%, and creating the module 19%. No part is large enough to make an open cheap,
so the changes avoid opens instead.

## Options

The figures are medians of CPU time from `sqltest/connection_benchmark_test.go`, on 2 shared and overloaded cores.
Each pair comes from one binary, with only that change switched.

| Option | Before | After | Kept |
|---|---|---|---|
| Reload the schema in the existing instance (3 runs) | 605 µs per connection | 84 µs | Yes |
| Bound concurrent opens, and pass a released connection to a waiting transaction (3 runs) | 426 ms per burst of 1,000 transactions | 72 ms | Yes |
| Call `mprotect` in steps of 1 MiB (4 alternating runs) | 4.7 calls and 527 µs per open | 2.1 calls and 629 µs | No: no gain |
| After a schema change, commit about 270 commands alone instead of 4,096 (5 alternating runs) | 224 ms per 5,000 writes | 212 ms; 215 ms without a schema change | No: runs varied by 50 ms |

Three consecutive runs of the last option had shown 236 against 186 ms. Alternating runs did not confirm that.

**The two cluster measurements have not been repeated with these changes.** The benchmarks show less work, not that
the targets are met.

## Reloading

SQLite's own check of the schema cookie is not enough: a second `ANALYZE` leaves the cookie unchanged, and a restored
database can have the same one. The connection therefore discards all cached pages, statements and key columns, and
runs `PRAGMA writable_schema=RESET`, which also disconnects the virtual tables. If that fails, it opens a new instance
as before. Only pooled connections reload. Jobs are few, and keep state in their sessions.

The test compares a reused connection with a new one after each of 13 changes and after restores, including two in a
row, which return to the same space. Without the reset it fails at the second `ANALYZE`, with the former query plan.

## Bounding opens

At most one open per four processors runs at once. A transaction without a connection waits for a permit or for a
released connection, whichever comes first. Waiting only for a release would let idle clients block `BEGIN`.

## Not changed

After a schema change, the node refuses each PostgreSQL request in flight that was planned with the former schema.
Each such connection then describes the schema, may read the table's definition, and sends its request again. The first
two steps are linearizable reads, and concurrent connections do not share them. This also follows `ANALYZE`, which
changes no translation. Its cost was not measured.
