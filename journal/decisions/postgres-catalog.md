# The catalog, schema changes and the engine of PostgreSQL databases

Status: in progress

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| How does a connection know its catalog? | A random version in `quorate_pg_catalog`, which keys process-wide caches of catalogs and plans | A counter gives a rolled-back change and its successor one value. Invalidation would have to follow rollbacks, restores and snapshots |
| How does DDL reach SQLite? | It edits the catalog, and one function derives SQLite's changes from the difference | A physical step for each action needs several rewrites for one `ALTER TABLE`, and SQLite's own `ALTER` lacks most actions |
| How is an index built online? | The job runs the statement against a recorder to learn the `CREATE INDEX` texts, and the existing substitutes do the rest | |
| What is stored for an expression or a view? | The deparsed text with qualified names. A rename analyzes it under the old catalog and prints it under the new one | A serialized tree would freeze the IR as a disk format |
| Who may touch the tables? | The authorizer notes reserved names, and the check runs with each execution | A check at compilation only: both dialects share a statement cache |
| Where is the database `postgres`? | A flag in the state page of a new cluster. The database is stored with the first DDL | Creating it at bootstrap races with the first write, and adds tables to `sqlite_schema` for every program that uses only `quorate` |
| Which row violated a constraint? | SQLite logs the failing instruction while its registers hold the row | A `CHECK` that captures each row costs every write, and a second run needs a journal |
| Which foreign key? | Writes that can violate one record their keys, and a failure looks them up | `foreign_key_check` scans the table on the writer |
| `pg_catalog` | Go functions with PostgreSQL's OIDs and columns, also for the views | Views in SQL would print every definition before filtering |

## Catalog queries with 2,000 tables

Milliseconds through psql, one run each, on three cores of a busy machine. Each table has ten columns and three indexes.

| Query for one table | Whole relations, cached by version | Rows found by key | PostgreSQL 18 |
|---|---|---|---|
| ActiveRecord's columns | 21 | 1.0 | 1.0 |
| ActiveRecord's indexes | 34 | 0.8 | 0.7 |
| `information_schema.columns` | 16, and 152 after each DDL | 0.4 | 3.2 |
| GORM's constraints | 215 | 0.9 | 16 |
| `\d`, with the start of psql | 371 | 61 | 30 |
| Creating all tables | 32,000 | 19,500 | 12,300 |
| `ALTER TABLE ADD COLUMN`; the next read | 52; 47 | 53; 43 | 0.7; 0.5 |

Half of the first creation time was a set of all constraint names, built for each statement. What remains is SQLite parsing its whole schema, once in each
connection after each change. That is the worst ratio now.

Keys exposed two traps in SQLite's search for the terms of an `OR`. It compares the hidden argument column again, which read as NULL and gave no rows, and it unites
the searches by rowid, so that must not be an ordinal.

## Other measurements

- `BenchmarkDialects` on three cores, beside the database `quorate`: a point read takes 0.64 against 0.46 µs, and an update 5.4 to 6.2 against 4.5 to 5.2 µs.
- `pgbench -i -s 10` on one node takes 10.5 s. `COPY` costs 2.3 µs a row, but runs in the transaction, then on the writer until that gives up, and then as a job.
  Turning the primary key into the rowid takes 3.5 s, of which 2 s is an abandoned attempt on an idle writer.
- An expression in SQLite's schema runs without a catalog, in an index build and in the check of a restore. One with an enum's OID failed there, so the lowering
  passes `float8` instead.

## Remaining work, in order

1. `COPY` is limited to the 96 MiB of a transaction's log, which stops the restore of a dump with a larger table. A key that references a later chunk of the same
   table fails. `WHERE`, `DEFAULT` and `ON_ERROR` are refused.
2. The main job has not run in a PostgreSQL database.
3. `NOT VALID` and `VALIDATE CONSTRAINT` are accepted, but a validation or a rewrite of a large table is a long write.
4. Two transactions that define objects in one database conflict if their results show OIDs. `LOCK TABLE` has only `ACCESS SHARE`.
5. Domains, composite types, `EXPLAIN`, temporary tables, `GRANT`, `LISTEN`, temporary duplicates in deferrable unique keys, the size functions,
   `CREATE EXTENSION` for `pgcrypto` and `uuid-ossp`, `CREATE DATABASE ... TEMPLATE`, the schema `sqlite`, and `quorate migrate`.
6. `pg_type` lacks the row types of the catalog's own relations and the domains of `information_schema`. `pg_proc` lacks the functions with `internal` arguments.
