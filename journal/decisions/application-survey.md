# Application stacks on a PostgreSQL database

Status: current

Model-written, as are the test applications. The first survey was independent of the implementation; the repeat was not.

The [manual](../../docs/postgres-applications.md) has the results, measured on the release candidate, d8fe4dc1, and for the tests of PostgreSQL's own features at def8ab8d. Both targets are met: 21 of 24 stacks (23 work), and 97% of the
selected upstream tests of four ORMs.

## Method

Sixteen of the working stacks, and pg-boss, ran in a new database of one node and on PostgreSQL 18.6. The outputs and the resulting
`pg_dump --schema-only` were compared as text. The other six are the applications in `test/orms`, which assert their own results on a cluster. Prisma Migrate
cannot be installed from its npm package alone, and counts as not working.

These are smoke tests with a few rows. Only pgbench and go-tpc have more, and only go-tpc has concurrent clients; its own consistency check passes. One output
differs: a restore warns that a GIN index is only recorded. The first survey also found that JDBC's `getIndexInfo` reports a cardinality of -1, which the repeat
did not check.

The upstream suites ran from unchanged checkouts. They are not in CI, because they need the checkouts and take seven minutes.

| Suite | Seconds on PostgreSQL | Seconds on Quorate |
|---|---|---|
| Django | 64 | 117 |
| SQLAlchemy | 54 | 60 |
| ActiveRecord | 41 | 159 |
| GORM | 60 | 65 |

These are single runs on a busy machine, with the four suites on Quorate sharing three cores.

## What blocked the suites

The setup of a suite mattered more than its tests: one refused statement in a schema fails every test.

- The schemas declare a column with the collation `sv-x-icu`, the extensions `citext` and `hstore`, inherited and partitioned tables, and exclusion constraints.
- The harnesses use temporary tables and `pg_stat_activity`.
- ActiveRecord disables the triggers of about 250 tables for each load of fixtures. Its suite took 503 s while each of these statements reloaded SQLite's schema.

The selection missed a fault that most Rails applications would meet: a case-insensitive uniqueness validation casts an `ARRAY` to `oidvector`. Only the tests of
the adapter showed it.

## Tests that nothing was tuned on

31 further test modules of Django ran 2,651 tests, of which 12 failed: 8 read `pg_cursors`, and 4 lack a Python package. 33 further files of ActiveRecord ran 2,214, of which 9 failed.
Four of those are Quorate's: `pg_cancel_backend`, two that verify fixtures by writing to `pg_constraint`, and a statement of 65,535 parameters. The protocol applied SQLite's limit of 32,766
to that, which is fixed. The other five fail in Ruby before or apart from a statement. These runs had no comparison with PostgreSQL.

## Moving a database

All six steps of [the manual](../../docs/postgres-migration.md) ran against three nodes with TLS and passwords. The source had seven roles, default privileges, a partitioned audit table
behind a `SECURITY DEFINER` trigger, and 240,000 rows. The dumps were equal, and the application's statements gave the same results as its own role, except for the temporary table that `dml` forbids.

The comparison of dumps had hidden two faults of the page, which only logging in showed. It did not copy the database's owner and privileges, so a revoked `CONNECT` was open to every role.
And a membership with `ADMIN OPTION` was dropped. `pg_restore --jobs` works; `pg_dump --jobs` is refused, for want of `pg_export_snapshot`.

## Remaining work

pg-boss has worked since partitions can have foreign keys, which makes 23.

1. ActiveRecord's tests of its adapter, 90 failures: `CREATE TYPE`, mostly of ranges, 46, geometric types 28, and the settings `geqo` and `debug_print_plan` 5.
   `test_invalid_index` and one that expects a serialization failure at a statement inside a savepoint fail without an error.
2. Django's `postgres_tests`, 27 failures: the configuration `french` 16, and `CREATE COLLATION` 4, as in the main selection. Three fail without an error: one depends
   on the order of ties, and two look for an operator class in the catalog. Its setup needs the extension `bloom`.
3. SQLAlchemy's `test/dialect/postgresql` passed 9,454 of 9,475 before `ts_headline` and subscripts of `hstore` existed.
