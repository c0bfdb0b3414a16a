# Application stacks on a PostgreSQL database

Status: in progress

Model-written, as are the test applications, independently of the implementation.

**Of 23 stacks, 16 work and 7 fail.** The target of 21 in 24 is not met. Three of the 7 fail in one feature only. No application query returned wrong rows, and each
failure is an error with SQLSTATE 0A000.

## Method

Each stack ran with its stock PostgreSQL dialect in a new database of `quorate dev --nodes 3` at commit f9414ef8, and on PostgreSQL 18. The outputs and the
resulting `pg_dump --schema-only` were compared as text. An ORM's application creates and alters a schema, introspects it, and runs CRUD with relations, an upsert
and a transaction. A migration tool applies two migrations, and a job queue migrates and runs one job. go-tpc and the restores ran at the earlier commit 6dd1a391.

These are smoke tests with a few rows. They cover no faults and no upstream test suite, and only pgbench and go-tpc use concurrent clients.

## Results

| Stack | Version | Result | First failing statement and its error, or scope |
|---|---|---|---|
| ActiveRecord | 6.1.7.10 | Works | Includes the schema dumper |
| Django | 6.0.3 | Works | Includes `inspectdb` and the time zone `Europe/Berlin` |
| Drizzle, drizzle-kit | 0.45.4, 0.31.11 | Works | `migrate`, `pull`, and a `push` that finds no change. Before 8c24a296, the last two failed on `pg_stat_user_indexes` |
| go-tpc | 548a61c | Works | One warehouse: load, 8 s run and its own consistency check, without a manual `ANALYZE`. Not run on PostgreSQL |
| golang-migrate | 4.20.1 | Works | Up, down and drop |
| goose | 3.30.2 | Works | Up, status and down |
| GORM | 1.31.2 | Works | |
| JDBC | 42.5.5 | Works | `DatabaseMetaData` and generated keys. The schema dump was not compared |
| MikroORM | 6.6.19, driver 6.6.23 | Works | The schema generator, with the package version check disabled |
| node-pg-migrate | 9.0.1 | Works | Up only |
| pg_dump | 18 | Works | Also restores PostgreSQL's dumps of five of these applications through psql, with equal data |
| pgbench | 18 | Works | `-i --foreign-keys`, then 100 transactions with an equal final state of the accounts |
| Prisma Client | 7.11.0 | Works | The schema was created with SQL |
| psql | 18 | Works | 12 backslash commands; `\l` and `\du` by exit status only |
| SQLAlchemy, Alembic | 2.1.4, 1.18.4 | Works | Reflection, and Alembic's operations and schema comparison through its API |
| TypeORM | 1.1.4 | Works | `synchronize`, with a changed enum |
| Knex | 3.3.0 | Fails in `whereJsonPath` only | `select "id" from "c" where jsonb_path_query_first("meta", $1)::int = $2`: `function jsonb_path_query_first(jsonb, jsonpath, jsonb, boolean) is not supported` |
| pgx | 5.14.1 | Fails in `LISTEN` only | `listen a`: `LISTEN is not supported`. Arrays and `CopyFrom` work |
| Sequelize | 6.37.8 | Fails in `findOrCreate` only | `CREATE OR REPLACE FUNCTION pg_temp.testfunc(...)`: `a temporary object is not supported` |
| Kysely | 0.28.21 | Fails in every migration | `with set_timeout as (select set_config('lock_timeout', '3600000', true) as config_val) select pg_advisory_lock(3853314791062309107) from set_timeout`: `function pg_advisory_lock(bigint) is not supported`. Queries and introspection work on a schema created with SQL |
| River | 0.53.0 | Fails after its migrations | The job's `INSERT`, with `nullif(unique_states::integer, 0)::bit(8)`: `function bit() is not supported`. It also needs `set_bit`, `LISTEN` and `pg_notify` |
| Graphile Worker | 0.17.3 | Fails in its migration | `alter table "graphile_worker".job_queues enable row level security`: `ALTER TABLE with the action EnableRowSecurity is not supported` |
| pg-boss | 10.4.2 | Fails in its migration | `CREATE TABLE pgboss.job (...) PARTITION BY LIST (name)`: `partitioning is not supported` |
| Prisma Migrate | 7.11.0 | Not tried | Its engine is not part of the npm package. Not counted above |

## Differences without an error

| Subject | PostgreSQL | Quorate |
|---|---|---|
| `pg_dump` of an unlogged table | `CREATE UNLOGGED TABLE` | `CREATE TABLE` |
| JDBC's `getIndexInfo` on an empty table | Cardinality 0, 1 page | Cardinality -1, 0 pages |
| `\dx` for `plpgsql` | Has a default version and a description | Both are empty |

## Remaining work

1. Accept Kysely's form of the advisory lock, its only failure. The current message misleads, because the function is supported as a whole statement.
2. Sequelize's `findOrCreate`, a common call, needs a temporary PL/pgSQL function with an exception handler.
3. `jsonb_path_query_first` completes Knex. `LISTEN` completes pgx, and River needs it together with the `bit` functions.
