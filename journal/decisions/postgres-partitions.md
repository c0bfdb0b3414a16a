# Partitions, inheritance and exclusion constraints

Status: current

| Feature | Design | Rejected |
|---|---|---|
| Partition | The parent stores all rows. A partition is a view with a check option, its own checks are conditional checks of the parent, and its own indexes are partial ones | A table for each partition: every form of write would need routing, and an `UPDATE` would move rows |
| Inheritance | Each table has its rows, and a query of the parent is a `UNION ALL` | |
| Exclusion constraint, deferrable unique key | The engine records the changed rowids, and searches for conflicts at the end of the statement or transaction, under a lock of the value | SQLite's unique indexes fail at the row |

The price of one table is that `DROP` and `DETACH` of a partition cost time for each row. Whatever would reveal the shared storage is refused.

A partition first took its defaults from its parent. `pg_dump` attaches partitions that have a serial default before it sets that of the parent, so each
keeps its own.

A hash partition uses PostgreSQL's hash, because `pg_dump` loads each partition directly. [Another entry](postgres-real-schemas.md) has the foreign keys of single partitions.
