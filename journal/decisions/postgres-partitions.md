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

## Review

A model compared about 400 statements on partitions, privileges and temporary objects with PostgreSQL 18.6.

- An attached table silently took its parent's order of columns, so an `INSERT` without names filled other columns. Keeping its own order would touch `*`, `COPY`, the row type and
  `pg_attribute`. It is refused.
- A table that a view reads could not be attached, and `pg_dump` creates views first. So Quorate could not restore its own dump of such a database. It is now attached if the numbers of its columns stay.
- A foreign key to a table with `ON COMMIT DELETE ROWS` ended the connection. It is refused, as in PostgreSQL.

On three nodes, six clients wrote the parent and one partition at all isolation levels while another detached or attached it 80 times, with 1,000 and 100,000 rows and four killed nodes.
Of 15,536 acknowledged writes none was lost or repeated. About half of the `DETACH` statements got 40P01 while clients wrote that very partition, and none while they wrote another one through the parent.
Beside that, 14,727 reads of same-named temporary tables and functions saw only their session's, and 1,243 queries on all nodes followed the preceding `GRANT` or `REVOKE`.
