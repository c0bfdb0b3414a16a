# Write sets instead of private pages

Status: current

## Problem

`orders` at read committed reached 0.69 times the rate of PostgreSQL. 40% of the leader's time went to statements, and most of that was not their work. Between two
statements the private copy was committed to private pages, and the next connection began a transaction and read its pages again. A statement that met a later commit replayed the whole log.

## Options

| Option | Verdict |
|---|---|
| Keep SQLite's cache across transactions, and undo each statement | By the profile it saves 12 of those 40 points. Not built |
| Compile point statements from the typed IR | Constraints, defaults, foreign keys and the keys of locks would each get a second implementation, and only simple tables would qualify. Not built |
| **Interpret SQLite's own programs on a version and a set of changed rows** | Those rules are already in the program. The interpreter sits below `Statement.Step`, so the code for locks, logs and results is unchanged |

The interpreter (`rowvm`) refuses whatever is not ordinary: a violated constraint, a conversion between types, a cascade, a virtual table, a value over 32 KiB or more than 1,024 changed entries.
The transaction then replays its log on private pages once and stays there. A query that it cannot run, and that opens no changed b-tree, runs in SQLite without that switch.

**Wrong guess: that point statements would be enough.** With only those, the 4% of transactions that sum their own rows switched to pages and still took 8% of the leader, mostly in replays.
Aggregates and sorters were added for that reason. `= ANY($1)` on a changed table still switches, because it uses a virtual table.

Two tests compare it with SQLite: 48 kinds of statement on three-level indexes, down to each reported row change, and random transactions in a PostgreSQL database, down to their locks and logs.
A model reviewer ran 9,933 statements on 60 generated schemas against PostgreSQL 18 and found no difference.

## Results

`orders` on 128 connections, with three nodes on 12 threads of a 32-thread AMD EPYC virtual machine. Temporary switches changed one thing at a time in a running cluster. Each figure is one run of 3 s, from two clusters.
[The comparison with PostgreSQL](commit-path.md#read-committed-against-postgresql-18) is separate.

| Option | Per s | Gain | Verdict |
|---|---|---|---|
| Private pages | 2,419; 2,591 | | Remains as the fallback |
| Write sets | 2,761; 3,006 | 15% | **Taken** |
| Also `scheduler.Mutex` in seven places | 3,464; 3,788 | 26% more | **Taken** for the table of row locks, which had over 90% of the waiting time |
| Write sets, and no confirmation of the leader | 2,786; 3,156 | 1 to 5%, and 10 to 15% with the new mutex | Unsafe. It bounds the gain of any cheaper confirmation |
| Write sets, and no admission; all workers awake | 2,923, 3,056; 2,814, 3,071 | Within the noise | |
| Write sets, and a yield before each write to a socket | 2,622; 2,954 | None | |
| Write sets, and huge pages for the heap, in a third cluster | From 3,039 to 3,213 | 6% | Not taken: faults on huge pages might lengthen the tail, which was not measured |
| Plain reads on the client's node | | At most 10% of the leader, estimated from a profile | Not built. If the nodes share cores, it only moves work |

**Wrong guess: that the leader was limited by CPU time alone.** A CPU profile does not show a convoy on a `sync.Mutex`. The sign was two idle threads at a rate that more connections did not raise.

In a loop in one process a statement takes 7 to 8 µs on a write set and 13 µs on pages. In the server it takes about 30 µs, probably because of cache misses.
Serializable transactions still use pages, because their validation needs the pages that they have read.
