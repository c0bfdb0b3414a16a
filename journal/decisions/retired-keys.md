# Never generating a deleted key again

Status: current

## Problem

SQLite generates the highest rowid plus 1. After the newest invoice was deleted, the next one got its number, and everything that still held the number referred to another row. A PostgreSQL sequence never does that. The fix had to cover existing tables, and could not slow down inserts, which are most of the main job.

## Options

| Option | Verdict |
|---|---|
| Add `AUTOINCREMENT` to new tables | Misses existing tables. Every insert writes `sqlite_sequence` (below). All tables share that page, so a long write would conflict with the inserts into every other table |
| A delete trigger, and an `INSERT` that computes the key from its record | Not built. An explicit key bypasses [reservation](rowid-reservation.md), so concurrent inserts into an emptied queue would conflict. All rows of one statement would get the same key |
| Keep the highest key in the leader's memory, or in the system records | Not built. The first is lost at a failover, and the second in a backup |
| **The statement that removes the highest key records it in `sqlite_sequence`** | Chosen |

The authorizer lists the tables from which a statement can delete, also through triggers and foreign keys. The session reads their highest keys before and after it. A transaction that inserts reads `sqlite_sequence` once, and raises SQLite's candidate before the allocator sees it. `ALTER TABLE ... RENAME` and backups already handle that table.

Median time of a request on a writer without replication, in µs. Each of three runs alternated 3,000 requests between the three tables, on two busy cores.

| Inserts in the request | No protection | Retired keys | `AUTOINCREMENT` |
|---|---|---|---|
| 1 | 9.8, 10.3, 10.5 | 10.2, 11.0, 10.9 | 12.0, 12.9, 12.9 |
| 20 | 82, 85, 90 | 82, 84, 88 | 102, 109, 122 |

The 0.5 µs is paid once for each SQLite transaction, which under load holds a group of requests.

## What went wrong

- Only an `AUTOINCREMENT` table makes SQLite create `sqlite_sequence`, so we create and drop one. At the first deletion that would be a schema change, which fails open transactions. It therefore happens at `CREATE TABLE`. A database from 0.3.0 pays it once, at its first retirement.
- A long insert read `sqlite_sequence`, and ran again whenever a queue table retired a key. That read is no longer watched: a retirement in its own table also changes that table's pages. The first test for this passed without the fix, because a second attempt stayed in the same phase and was not reported.
- A dump and the importer's copy skipped `sqlite_sequence` unless a table had `AUTOINCREMENT`.

## Limits

- A long write that itself retires a key still conflicts with retirements in other tables. A batched `DELETE` does not.
- A leader of release 0.3.0 neither records nor reads retired keys.
