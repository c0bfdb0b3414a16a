# Application stacks on a PostgreSQL database

Status: current

Model-written, as are the test applications. The first survey was independent of the implementation; the repeat was not.

The [manual](../../docs/postgres-applications.md) has the results, measured at commit 1b061ebb. Both targets are met: 21 of 24 stacks, up from 16, and 97% of the
selected upstream tests of four ORMs.

## Method

Fifteen of the working stacks, and the two that fail, ran in a new database of one node and on PostgreSQL 18.6. The outputs and the resulting
`pg_dump --schema-only` were compared as text. The other six are the applications in `test/orms`, which assert their own results on a cluster. Prisma Migrate
cannot be installed from its npm package alone, and counts as not working.

These are smoke tests with a few rows. Only pgbench and go-tpc have more, and only go-tpc has concurrent clients; its own consistency check passes. Two outputs
differ: psql's `\dx` shows no default version or description for `plpgsql`, and a restore warns that a GIN index is only recorded. The first survey also found
that `pg_dump` omits `UNLOGGED` and that JDBC's `getIndexInfo` reports a cardinality of -1; the repeat did not check these.

The upstream suites ran from unchanged checkouts. They are not in CI, because they need the checkouts and take seven minutes.

| Suite | Seconds on PostgreSQL | Seconds on Quorate |
|---|---|---|
| Django | 64 | 136 |
| SQLAlchemy | 54 | 71 |
| ActiveRecord | 41 | 175 |
| GORM | 60 | 69 |

These are single runs on a busy machine, with the four suites on Quorate sharing three cores.

## What blocked the suites

The setup of a suite mattered more than its tests: one refused statement in a schema fails every test.

- The schemas declare a column with the collation `sv-x-icu`, the extensions `citext` and `hstore`, inherited and partitioned tables, and exclusion constraints.
- The harnesses use temporary tables and `pg_stat_activity`.
- ActiveRecord disables the triggers of about 250 tables for each load of fixtures. Its suite took 503 s while each of these statements reloaded SQLite's schema.

## Remaining work

1. pg-boss: a foreign key on one partition. Graphile Worker: `ENABLE ROW LEVEL SECURITY` and composite types. Their later statements have not run.
2. `CREATE COLLATION` and the order of languages, for five tests of Django.
3. Suites outside the selection. SQLAlchemy's `test/dialect/postgresql` passed 9,454 of 9,475 before `ts_headline` and subscripts of `hstore` existed. Django's
   `postgres_tests` and ActiveRecord's tests of its adapter have no recorded run.
