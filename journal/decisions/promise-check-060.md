# Independent promise check of PostgreSQL databases and the upgrade

Status: in progress

A model that wrote none of the code recorded what 16 psycopg clients sent and received in a PostgreSQL database on three processes. Faults were kills,
pauses, graceful stops, wipes, old images, and killing or rebooting all nodes. The record was checked for lost, repeated and stale writes, sums of transfers,
repeated sequence values, versioned updates, upserts, foreign keys, `SKIP LOCKED`, savepoints, triggers and advisory locks.

| Commit | Faults | Successful operations | Violations |
|---|---|---|---|
| 4360ec20 | 142 | 165,028 | 0 |
| 6008aa0c | 120 | 115,775 | 0 |
| Three rolling upgrades from 0.5.0, two with wipes | | About 92,000 | 0 |

The checker caught each of seven corruptions that were injected into the record. A first run reported 177 duplicates, because the workload repeated writes without keys.
The checker is not in the repository: `quorate-faults` still needs such a workload.

## Features in combination

A second model-written driver ran random migrations in a PostgreSQL database on three processes: `COPY` of up to 50,000 rows into new and existing tables, long updates, deletes and upserts, changes of columns and
constraints, index builds, batched statements and `VACUUM`, up to three in one transaction. Two clients wrote the same table meanwhile, and a consumer mirrored all tables from the change feed. Every 0.5 to 9 s a node,
usually the leader, was killed, wiped, paused or stopped, or all were killed. Each committed step also ran on PostgreSQL 18, and the row counts and the tables were compared. At the end the driver checked
the integrity, the replicas and the archive, restored two times into the cluster, and compared the tables and the mirror after each.

Five runs of 100 to 260 s at f209d45f, and five on later commits, found no difference. A transaction that updates rows and then alters their table deadlocked with the clients up to 82 times in a run; PostgreSQL has that deadlock too. One transaction that built an index and updated half of the table took 68 s, because it started again under each of eight leaders.

## Fixed

- A repeated keyed transaction that inserted a serial key got 23Q01 instead of its first result.
- `CREATE DATABASE` through an upgraded follower sent a frame that a leader of 0.5.0 could not decode.
- The `COMMIT` of a paused holder of an advisory lock got 57014 instead of 55000.
- Waits for a dead holder's lock lasted 21 s, because each new leader restarts the lease of 10 s. The manual now says so.
- The tests of tokens without a lineage or progress file, and of the starts file, had been deleted. `earlier_tokens_test.go` has them again.

## Not tested

Five nodes, partitions, power loss, disk damage, TLS, the eviction of keys, and more than about 100 MB.
