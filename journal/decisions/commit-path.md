# What a transaction costs the leader

Status: current

## Problem

Release 0.5.0 had three costs that grew without a bound. A commit repeated every query on the one writer. Each open
transaction owned an instance of SQLite with its own schema. Nothing limited the transactions that shared the processors and
the row locks. With 1,400 tables all writes stopped.

## Results

Three nodes with 8 hardware threads each and a driver with 8, on one quiet AMD EPYC host. PostgreSQL 15 had 8 threads for its
primary and two standbys together, and committed on one standby. Each figure is the median of three runs of 2 to 4 s, which show
no long tail. The data fits in memory. The loads come from a model-written driver that is not in this repository; `orders` has the
transactions and the mix of TPC-C, with about 27 statements each and 64 warehouses. These figures are of the database `quorate`.

| Load | 0.5.0 | Now | PostgreSQL |
|---|---|---|---|
| A 2 ms query and an insert, 8 connections, per s | 229 | 1,764 | 1,871 |
| Other writes meanwhile, of 2,000 per s; their p99 in ms | 1,060; 971 | 1,969; 5.7 | 1,982; 9.8 |
| The same with a 20 ms query | 15 | 320 | 373 |
| Other writes meanwhile | 108; 1,310 | 1,982; 11.6 | 1,978; 10.5 |
| `orders`, 64 connections, per s | 3,216 (2,794 to 3,414) | **2,727** (2,614 to 2,846) | 2,647 |
| `orders` on 2,000 connections with a timeout of 1 s, during a burst of 50,000 per s for 4 s | 0 to 500; each run had an election | 2,800 to 3,300, none | Not run |
| The same, 3 s after the burst, when 2,000 arrive per s | 0 | Works off the backlog at that rate | |
| Updates of 20; of all 2,000 tables, per s | 0 in an earlier run | 51,400; 44,900 | |
| Transactions on 20; on all 2,000 tables | 0 in an earlier run | 24,100; 14,100 | |
| p99 in ms of 3,000 transactions per s beside two `CREATE TABLE` a second, with 2,000 tables | | **304** (239 to 749) | |

The driver discards an arrival that has waited a second for a connection, so in the burst the leader sees 2,000 busy clients.

## Where the time of `orders` goes

At 64 connections the leader uses 7.4 of its 8 threads, so the limit is its CPU time: 2.7 ms for a transaction. Running each
statement once inside SQLite takes about a quarter of that, and one read and one write of the socket for each statement about a
fifth. Those alone would permit about 6,000 per s. One transaction takes 20 ms, and the slowest 1% take 71 ms; those
were not traced.

| Threads of the leader | 0.5.0 | Now | Read committed |
|---|---|---|---|
| Transactions per s | 3,216 | 2,727 | 2,060 |
| Statements of open transactions | 2.40 | 3.02 | 3.29 |
| Writer | 0.80 | 0.59 | 0.60 |
| System calls | 1.74 | 1.68 | 1.54 |
| Protocol, routing, log, scheduler | 2.5 | 2.1 | 1.9 |

| Mean for one transaction, in ms | Now | Read committed |
|---|---|---|
| Admission and BEGIN | 0.02 | 0.05 |
| Statements on the leader, with waits for locks | 1.7 | 11.5 |
| Confirmations of the leader | 0.66, one | 8.2, fifteen, mostly inside the line above |
| From the arrival at the writer until sealed | 0.88 | 0.68 |
| Replication, of which the disk takes 0.43 | 1.4 | 1.3 |
| The rest: 27 round trips, and the queue for a thread | About 19 | About 17 |

## Release 0.6.0 against PostgreSQL 18

Three alternating rounds of f294b518 and PostgreSQL 18.6 on a quiet 32-thread AMD EPYC virtual machine. The three nodes of each system shared 12 threads, and the driver had 16. Both committed on a majority, at read committed in a
PostgreSQL database, without a retry. Runs lasted 4.3 s, and 5.1 to 8.5 s for `orders`, with at most 0.1 stolen cores. The invariants of `orders` and `queue` held. Unlike in the next section, `read-then-insert` ran beside 5,000 updates a second of the
rows that it reads, and `report-then-write` beside 2,000 other writes.

| Per s, and connections | Quorate | PostgreSQL | Median ratio | Target |
|---|---|---|---|---|
| `orders`, 64 | 3,173; 3,178; 3,221 | 3,341; 3,493; 3,467 | 0.93 | |
| `orders`, 192 | 4,040; 4,089; 4,035 | 3,602; 3,770; 3,656 | **1.10** | 3 |
| The same with all columns | 3,959; 4,092; 4,058 | 3,506; 3,605; 3,422 | **1.14** | 3 |
| `read-then-insert`, 32 | 4,292; 4,244; 4,263 | 4,175; 4,284; 4,252 | 1.00 | |
| `read-then-insert`, 256 | 27,377; 28,375; 28,501 | 18,300; 18,636; 19,021 | 1.50 | 1 |
| The updates beside it | 4,960; 5,009; 5,031 | 1,708; 1,803; 1,777 | | |
| `queue`, 32 | 2,380; 2,369; 2,434 | 2,211; 2,223; 2,252 | 1.08 | 1 |
| `queue`, 128 | 10,339; 10,293; 10,325 | 1,621; 1,733; 1,771 | 4.6, against PostgreSQL's 32 | 1 |
| `report-then-write`, 12 | 3,017; 3,263; 3,095 | 3,128; 3,087; 3,196 | 0.97 | |
| `report-then-write`, 32 | 4,444; 4,709; 4,194 | 4,173; 4,203; 4,645 | 1.06 | 1 |

PostgreSQL's best count for `queue` may lie between the two. Both systems use 11 of the 12 threads for `orders`, so [the limit](#why-three-times-is-out-of-reach) is unchanged.

A burst of 30,000 `orders` a second for 5.1 s on 2,000 connections, which is 7.4 times the peak and less than the target's ten, had a goodput of 3,960, 4,340 and 3,640. That is 90 to 106% of the peak, and there was no election.
The backlog ended **2.0 to 2.3 s** after the burst, interpolated from intervals of 0.85 s, against a target of 2. The driver keeps an arrival for 1 s, and the 2,000 transactions that then have connections take another 0.5 s or more at the peak's rate.

The same rounds ran `quorate bench --rate 0` on five nodes and all 32 threads, for 5.1 s on 0.4 GB. Every audit passed, PostgreSQL's too, and no request failed.

| Thousands per s, at the best count | PostgreSQL, of 32, 64 and 256 connections | Database `quorate`, of 512 and 2,000 | PostgreSQL database | Median ratios | Target |
|---|---|---|---|---|---|
| The freight mix | 73.5; 80.4; 78.1 | 276; 316; 300 | 278; 273; 292 | **3.8**; **3.7** | 6 |
| Skewed writes | 10.8; 11.8; 12.0 | 59.2; 69.4; 69.9 | 47.9; 54.2; 53.5 | **5.8**; **4.4** | 7 |

Quorate was best at its highest count in every round, and these runs were not profiled. [The writer](writer-throughput.md) and [a PostgreSQL database's extra work](postgres-catalog.md) have earlier profiles.

## Read committed against PostgreSQL 18

Three nodes of each system shared 12 threads of a 32-thread AMD EPYC virtual machine, and the driver had 16. Both committed on a majority, in a PostgreSQL database, and neither retried.
Each figure is the median and range of three alternating runs, of 4 s for `orders` and otherwise 2 s. `orders` and `read-then-insert` ran at two numbers of connections, and the other loads at one.

| Per s | Quorate | PostgreSQL 18.6 | Ratio | Before [write sets](write-sets.md) | Target |
|---|---|---|---|---|---|
| `orders`, 192 connections, the better number for both | 2,343 (2,270 to 2,651) | 2,243 (1,946 to 2,432) | **1.04** | 0.69 | 3 |
| `read-then-insert`, 256 | 19,414 (19,370 to 20,365) | 12,874 (12,758 to 15,880) | 1.51 | | 1 |
| `read-then-insert`, 32 | 3,241 (3,080 to 3,396) | 3,669 (3,543 to 3,691) | **0.88** | 0.92 | |
| `queue`, 32 | 2,250 (2,207 to 2,284) | 2,064 (2,020 to 2,093) | 1.09 | 1.03 | 1 |
| `report-then-write`, 12 | 2,298 (2,254 to 2,402) | 1,953 (1,628 to 2,146) | 1.18 | 0.84, on 8 | 1 |

The ranges of `orders` overlap, so the two are equal within the noise. Only ratios compare across hosts: PostgreSQL's `orders` had 4,155 per s on the host of the earlier ratios, and about 3,200 on a third.
Serializable `orders` was 1.6 times as fast as read committed before write sets, and was not measured again.

### Why three times is out of reach

The nodes use 11.1 of the 12 threads, so the limit is CPU time. These shares of the leader precede the change of its mutex, and the followers add about 15%:

| Share of the leader | % |
|---|---|
| Statements, with their locks | 30 |
| Sockets | 20 |
| Writer | 7 to 11 |
| Scheduler | 8 |
| Messages from peers, and confirmations | 7 |
| The rest, such as the protocol and routing | About 25 |

Transactions of 27 empty statements reach 22,400 to 24,000 per s, about 7 times PostgreSQL's `orders` on that host. So round trips alone do not exclude the target, as an earlier estimate from profiles had claimed.
But no part dominates: **by these shares, statements that cost nothing would give about 1.4 times PostgreSQL's rate**. Three times needs every part at a third of its cost.

With 4 threads for each node, one run before the change of the mutex had 1,323 per s with the clients at the leader, 1,954 with the clients at the followers, and 1,837 in PostgreSQL.
In that layout, work that moves to the followers is a gain.

| Option | Result |
|---|---|
| A pool of connections for each processor, and reused slices for the log | No measurable gain |
| 2^18 slots for the versions of changed pages, so that fewer collisions cause a replay | Replay fell from 5.8% to 4.2% |
| One confirmation for several transactions | Already so: they share a round of heartbeats. Confirmations add latency, and little CPU time |
| No confirmation for `FOR UPDATE` | Rejected: a deposed leader would reveal a stale row |
| Keeping a connection's page cache between transactions | At most 4%; not built |

## The standard job with interactive transactions

It misses its target of 2 / 12 ms; [interactive-tail.md](interactive-tail.md) has the figures and causes. The best run of any build had 2.75 / 16.0, in 54 s on 23.7 of the 32 threads.
On a host where PostgreSQL's `orders` had 54% of its earlier rate, one run of 36 s **was overloaded, with a p99 of 479 and 582 ms**; every check passed.

## Validating a read

| Option | 2 ms query | 20 ms query | Other writes beside the latter | `orders` |
|---|---|---|---|---|
| Repeat every query on the writer (0.5.0; for `orders`, the new code) | 229 | 15 | 108 | 2,748 |
| By page, and repeat a changed query beside the writer | 1,429 | 65 | 759 | 2,640 |
| **Also by range of rowids and column, for expensive queries** | 1,764 | 320 | 1,982 | 2,727 |

By page, a long query on a busy table has changed again by the time it has been repeated, and ends on the writer after all. Cheap
queries stay with pages, because comparing rows costs as much as repeating them. The columns come from the compiled program:
SQLite's authorizer does not report those of `USING`. Validation does not speed up `orders`, whose writer was not the limit.

## Borrowing a connection for each statement

Between statements a transaction is a version and its changed pages. Connections then follow the statements that run at once,
so a burst opens none, and a schema change reaches few.

**This costs `orders` about 15% at 64 connections.** In a profile, ending and resuming SQLite's transaction takes 8% of the leader's
time, and reading pages into an emptied cache 7%. On four shared cores it had seemed a gain of 10%, which the quiet host did
not confirm; the two builds differ in more than this, so the attribution rests on the profile.

We then let a serializable transaction keep its connection from its fourth statement on. In four alternating runs, `orders` went from 2,620 (2,445 to 2,725)
to 2,755 (2,594 to 2,906) at 64 connections, and from 2,900 to 3,200 at 256. **That gain was noise: the rule never took effect**, because a successful statement returned its connection
before the rule was consulted (80c10aef). With that corrected and the rule applied from the second statement on, the freight transactions ran at 5,015 a second against 5,428, in one run on four shared cores that switched every 1.1 s.
The rule is removed. It was not tried again on `orders`.

## Admission

| Signal | Goodput in the burst |
|---|---|
| None | 2,100 |
| Tasks that wait for a worker | 3,100 |
| **Also congested waits for locks** | 3,100 |

No count is limited, because a transaction that waits for its client costs nothing. The first signal failed on a slower machine,
where it left 1,000 transactions waiting for locks beside idle processors. With four warehouses and 1,000 connections, one run each
on shared cores:

| Rule | Timeouts in 8 s | Goodput |
|---|---|---|
| Processors only | 4,469 | 310 |
| Also stop while many waits are for a holder that waits itself | 2,100 | 350 |
| Also raise the limit gradually, since a new transaction waits only after some statements | 83 | 400 |

Through followers the holders were slow without waiting, so one long wait for each lock counts too. Counting every wait was
rejected: the queue of one busy row would delay all other transactions.

If the nodes share their cores with other programs, a saturated leader stays below 80% utilization, counts as slow and hands over.
That happened in most bursts on four shared cores, and in none of the 15 with separate ones.

## Large schemas

Loading the schema counted as the work of a write, which then became a job, and the interruption closed the session. Now it does
not count, the session survives, one index of the definitions serves all sessions, and the caches evict. SQLite also rebuilt its
hash table at each insertion, because the allocator reported 129 buckets for 128: 2,000 tables load in 27 ms, not 156.

Each connection then still parsed the whole schema after each change, and so did the writer, which is the p99 of 304 ms above. SQLite's
schema lives in the memory of one instance and cannot be shared.

**A session now parses only the tables that differ** between two snapshots of `sqlite_schema`, which all sessions share. It runs SQLite's own
instructions `DropTable`, `ParseSchema` and `LoadAnalysis`. The later children of the same parents are parsed again too, because the order of
foreign keys must equal that of a complete load. A test compares the bytecode of both. Views, triggers, virtual tables and changed tables of
the database `quorate` still cause a complete load. Loading tables on demand was rejected: a parent must know all its children.

| 2,000 tables in a PostgreSQL database | Before | Now |
|---|---|---|
| 1,000 transactions per s beside two `CREATE TABLE` a second, leader on two shared cores, one run: rate; p99 in ms | 678; 1,452 | 987; 124 |
| The same at 3,000 per s on a quiet host, three runs of 8 s: p99 in ms | | 22, 36, 76 |
| Updates of all tables, against 20; three runs of 5 s | | 77%, 85%, 91% |
| Transactions on all tables, against 20 | | 83%, 85%, 86% |
| On four shared cores after 16 s of warm-up, one run: updates; transactions | | 70%; 58% |

The last row is of a later build; the build before write sets had 78% and 61% on the same busy machine. A large schema now caches a statement at its first use,
which in one run raised the first 24 s from 49% to 67% for updates, and from 49% to 56% for transactions.

We blamed the processor's caches for the rest. **That guess was mostly wrong.** A profile after 40 s still had 15% in compilation, and a log of each load of the schema showed two other causes:

- **The [planner's statistics](postgres-statistics.md) changed the schema every 5 s**, for 32 tables at a time, so for five minutes. Each round emptied every connection's statements. A round now takes 256 tables, and the rounds end after 40 s.
- The driver prepares each text on each connection at its first use, which is an extra round trip for most requests of a short run.

| Release 0.6.0, in the rounds above, directly after the tables were created | 20 tables, per s | 2,000 tables, the whole 20 s | Their last 5 s |
|---|---|---|---|
| Updates, 64 connections | 52,180; 51,767; 52,341 | 80%; 75%; 80% | **86%; 79%; 86%** |
| Transactions, 32 connections, after those | 14,342; 13,718; 14,997 | 90%; 93%; 88% | 100%; 102%; 99% |

**Updates miss the target of 90%.** They were still gaining at the end, and rounds of statistics probably overlapped them. But a local profile also shows a lasting cost: the one writer takes 1.7 times as long for each update, spread over the lookups of
its plan and its statement, and over the program itself. That fits cache misses, which were not counted. With 16 connections, which leave the writer idle time, that run reached the rate of 20 tables. A schema change still empties each connection's statements and layouts.
