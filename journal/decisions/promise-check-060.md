# Independent promise check of release 0.6.0

Status: current

This is a model-written check, by a model that wrote none of the product. It recorded what ordinary clients sent and received while real processes
failed under load, and checked the record against the promises of the brief and the manual. Its driver, about 1,500 lines of Python and Go, shares no
code with `quorate-faults` and is not in the repository.

## Method

Each run has three or five nodes, or three voters and three replicas, with an archive in a directory. Peers connect through the driver's TCP proxies.
About 100 clients use a PostgreSQL database and the database `quorate` at once, at read committed and serializable: psycopg 3.3, HTTP, libSQL pipelines
over HTTP, the Go client, `quorate backup`, and in some runs a PostgreSQL 18 subscriber. Readers are pinned to each address, also to a clone's. Each
operation is recorded with its start, end and outcome (succeeded, failed or unknown). The checks run afterwards, on the record and the final tables.

| Faults | Details |
|---|---|
| Processes | SIGKILL, SIGTERM, pauses of 0.2 to 12.5 s, loss of the runtime directory, all nodes killed or rebooted |
| Partitions | Both directions, one direction, or random links; held bytes arrive late |
| Disks | A wipe or an old image at the same address, a clone beside its original, flipped bytes, and volumes (tmpfs) that are full on a minority or on all nodes |
| The brief's case | A majority commits without the other voters; members of it lose their disks while the leader is cut off |
| Overlaps | Six short faults without a wait for recovery, also during a snapshot transfer |
| Operations | Leader transfer, removal and readmission, switchover, a restore under load, and a rolling upgrade from 0.5.0 with faults in the mixed cluster |

## Promises and their checks

| Promise | Source | Check |
|---|---|---|
| An acknowledged write survives; an error other than an unknown outcome means no effect | Brief, guarantees, each protocol | Transfers in 18 forms. Each is stored once if acknowledged and never if refused, and every balance equals the ledger |
| A keyed retry runs once; a timeout or cancellation changes nothing | SQL | The same, with retries, `statement_timeout`, cancel requests and HTTP timeouts |
| Reads are linearizable on every node, replica and protocol | Brief, guarantees, regions | Each read of all writers' counts holds every transfer acknowledged before it and none begun after it. Snapshots are totally ordered and never go back |
| The view lists each identity once; a process outside it does not serve | Brief, guarantees | Sampled views are unique and monotonic. Reads on clones, wiped and removed nodes are part of the record |
| Repair needs no operator | Guarantees | Every node is ready within 120 s of each fault, no process exits, and `quorate verify` passes |
| Serializable transactions are strictly serializable | SQL | Appends to lists have no cycle of write, read and real-time dependencies |
| Row locks, `SKIP LOCKED` and advisory locks exclude, across leader changes | SQL, PostgreSQL protocol | Six counters, one for each kind of exclusion, have no gap and no repeated number |
| Constraints and triggers hold at read committed, also beside schema changes | PostgreSQL databases | Eight invariants of orders, with `MERGE`, upserts, cascades, deferred keys, exclusion constraints and partitions, beside 13 kinds of migration |
| Sequences and generated keys never repeat; a commit stores the key that the client saw | SQL, PostgreSQL databases | All returned values, also of transactions that rolled back |
| A listener skips no notification | PostgreSQL databases | It receives consecutive numbers |
| A report sees one current version | Reports | Sums and joins over eight tables agree with each other and with the record, in one statement or a `READ ONLY` transaction, with either executor |
| A load is atomic | Bulk loads | Every report shows all or none of each `COPY` and import (300 or 25,000 rows), as its answer requires |
| A long write is atomic; a batched one changes each row once; index builds and `VACUUM` damage nothing | Schema changes | All rows have the acknowledged number of increments. `PRAGMA integrity_check` runs every 6 s and at the end |
| Only expired rows are deleted, and all of them | Schema changes | Rows with short and long lifetimes, some extended just before their expiry |
| The feed delivers whole transactions once, across failovers, replacements and restores | Change feed | Each old row equals the consumer's copy, each batch keeps the invariants, and the copy and the subscriber finally equal the tables |
| A backup holds every earlier write; `restore --time` gives that moment | Backup | Both are checked as reads. `archive verify` passes |
| A switchover and an upgrade lose nothing | Regions, deployment | All checks above |

Scripted scenarios cover what the random runs exclude: a wiped majority and `quorate recover`; old images on every node; the loss of every disk; the
promotion of a region, with fencing and feed positions; paused holders of advisory locks; transactions across a wipe of the leader; removed users;
53100; and transactions, cursors, temporary tables and cached schemas across a restore. Two further drivers compare the feed's copy after each of many
random migrations and restores, and run bulk statements while all disks alternate between full and free.

Each of the 18 checks of the record has at least one corruption, such as a lost write, a stale read, a write skew or a skipped feed row, and all 25 corruptions were detected.

## Results

| Build | Runs | Faults | Succeeded | Failed | Unknown | Violations in the record | Expectations met in 17 scenarios |
|---|---|---|---|---|---|---|---|
| Release candidate d8fe4dc1 | 9 | 395 | 480,480 | 23,104 | 1,352 | 0 | 124 of 124 |
| 2420690c, after the last product change | 5 | 166 | 180,069 | 13,233 | 606 | 0 | 123 of 124 |

The failed operations include intended ones: conflicts, constraint violations, timeouts and requests to nodes that must refuse. The runs on the candidate had 55 wipes,
11 old images, 5 clones, 8 switchovers, one upgrade, 18 restores under load and 6 afterwards, and checked 2,069 reports, 216 loads and 175,641 batches of the feed.
The feed's copy was also equal after each of 2,336 steps of random migrations, 300 of them restores, and 37 cycles of full disks left no damage.

The runs on the last build included TLS, an upgrade of five nodes, migrations beside read-committed transactions, restores and full disks, but no switchover or subscriber.
A further run ended before its first fault: a leader change on the overloaded processors gave a statement of the driver's setup 40003, which the driver does not retry.
The run with full disks took its place, under a new seed.

**One bug is open**, the unmet expectation. A serializable transaction that draws a serial key while a restore takes effect can get 23505 instead of 40001, and changes nothing.
That happened 23 times in 60 restores before c1d4fb03, and once in 180 after it. The cause is not confirmed: `checkRestoreLocked` precedes the statement, so a restore
can probably take effect between it and `nextval`. The bug has no expected-failure test.

## Findings

30 runs on builds before the release candidate had 1,258 faults and 1.48 million successful operations. None lost or repeated an acknowledged write or
served a stale read. They and the scenarios found these bugs. Each fix was confirmed with the reproducer; the open bug above is a remainder of the fourth.

| Bug | Found by | Fix |
|---|---|---|
| With all disks nearly full, a refused write beside a job damaged the freelist on every node, and writes then failed with XX001 | `integrity_check`, in the third run with full disks | [bulk-8](../bugs/bulk-8.md) |
| After a restore that undid `DROP COLUMN`, the feed's copy silently kept NULL. It also missed renamed labels of enums | An old row that differed from the copy | [feed-catalog](../bugs/feed-catalog.md) |
| After a restore and a leader change, a read-committed transaction committed values from the replaced database | A gap in a locked counter | c1d4fb03 |
| A serializable transaction committed a sequence value from before a restore, so a later insert got 23505. One that began during a restore got 23505 instead of 40001 | Unexpected errors | e7883527, c1d4fb03 |
| `FOR UPDATE` starved behind overlapping increments | A wait of 36 s | c3652d6c |
| A full disk gave 54000 instead of 53100, as in 0.5.0 | A scenario | 4c72d71c |
| The manual did not say that any schema change fails the open transactions of the database `quorate` | The counts of errors | The manual |

Most of them need a restore or a full disk under load. `quorate-faults` does not fill the disks of all nodes, and checks no invariant across a restore.

Three alarms were errors of the driver: a subscriber with the encoding `SQL_ASCII`, a heartbeat taken as the end of the feed's backlog, and `position_lost` after
all disks were full, which the manual allows.

These results agree with the manual, but may surprise. Under a leader change every few seconds, the advisory locks of a dead node stayed held for up to 51 s,
because each new leader restarts the 10 s. A `READ ONLY` report got 40001 about once in a run; that its node lagged and had forwarded it is an inference.

## Not tested

- Loss of unsynced writes: the page cache survives every fault here. Slow or hung disks, wrong clocks, packet loss, and snapshots that include memory.
- More than 400,000 rows in a table, or about 1,000 operations a second. Nodes and clients shared four processors, so no bound on a delay was checked.
- S3, an encrypted archive, retention of the archive, standbys, the eviction of keys, and certificates other than derived ones.
- Drivers other than those above, the libSQL client libraries, the console, and the results of SQL against PostgreSQL's.
- PostgreSQL's privileges, the audit log and the limits on logins.

## Earlier checks

Two other model-written drivers ran on earlier builds, with three nodes and without partitions or TLS. One recorded 373,000 operations of psycopg under 262
faults and three upgrades. The other compared random migrations under faults with PostgreSQL 18, in ten runs. Their records had no violation. These bugs were found and fixed then:

- A repeated keyed transaction that inserted a serial key got 23Q01 instead of its first result.
- `CREATE DATABASE` through an upgraded follower sent a frame that a leader of 0.5.0 could not decode.
- The `COMMIT` of a paused holder of an advisory lock got 57014 instead of 55000.
- The tests of tokens without a lineage or progress file, and of the starts file, had been deleted.

A transaction that updates rows and then alters their table deadlocked with other clients up to 82 times in a run, as it does in PostgreSQL. One that built an
index and updated half of a table took 68 s, because it started again under each of eight leaders.
