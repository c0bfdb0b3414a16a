# The catalog, schema changes and the engine of PostgreSQL databases

Status: current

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
| Where is a domain checked? | In a cast, which runs the checks as a nested query | A `CHECK` in each table would miss casts, arguments and variables |
| Does the blocking timeout stop a table rewrite? | Only if the session sets it. The lock delays just the writes to its tables, and other schema changes | With the default of 1 s, no rewrite of a large table finishes under a steady trickle of writes |
| Which rowid does a row of an uncommitted table get? | SQLite's own choice | The allocator knows tables by name, and the new tables of two open transactions share one. The second got rowid 2, its repetition under another name rowid 1, and its commit 40001 |
| `EXPLAIN` | SQLite's plan with the catalog's names, and no time | A transaction repeats its statements and compares their rows, so a time would fail its commit |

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

Half of the first creation time was a set of all constraint names, built for each statement. Then 73% of a schema change was SQLite parsing its whole schema,
in the changing session and in each other connection. Both now parse only the changed tables:

| Milliseconds | Before | After | PostgreSQL 18 |
|---|---|---|---|
| `ADD COLUMN` or `DROP COLUMN` | 81 | 10 | 2.0 |
| `COMMENT`, then a read | 138 | 15 | 3.1 |
| A transaction with four changes and an `UPDATE` | 1,044 | 101 | 6.4 |
| A change that is rolled back | 124 | 53 | 2.6 |
| A change, then a list of the tables | 188 | 82 | 10.5 |
| Creating all tables | 36,500 | 27,400 | 12,400 |

Loading tables on first use was rejected, because SQLite enforces a foreign key only if its child table is loaded. A private connection that has changed the
schema is still closed, which costs each such transaction one complete load. The list rebuilds the 10,000 rows of `pg_class`.

Keys exposed two traps in SQLite's search for the terms of an `OR`. It compares the hidden argument column again, which read as NULL and gave no rows, and it unites
the searches by rowid, so that must not be an ordinal.

## Validation beside writes

Inserts into a table of 2.1 million rows stalled for 2.1 s during `VALIDATE CONSTRAINT`: a long write abandons its scan at the first conflict, and then blocks the table.
Writes already obey a constraint that is `NOT VALID`, so one scan of any later version proves it. The statement now runs in an interactive transaction without a
lock, and its repeated runs reuse the result. The longest stall is 16 ms. A first version also recorded the run against the recorder, which reads no rows, as a proof.

## The main job beside the database `quorate`

The target is a gap of at most 5%. On a 32-core node whose host stole 2 to 11 cores, the p99 was unusable, and four alternating pairs at saturation gave 154/155,
150/171, 206/220 and 222/170 thousand requests a second (PostgreSQL database first). With only writes, three pairs showed a gap of 10 to 16%, and the writer took
29.8 against 24.9 µs for each: 1.0 more for `nextval`, 0.85 for parsing parameters, 0.7 for binding casts, 0.6 for a cache miss on the parameters' types, and about
0.5 because an explicit rowid needs a search. Integer parameters are now decoded before the writer, casts are bound once, and `nextval` allocates less.

[On a quiet host](../../docs/postgres-databases.md#speed) at 095f9eaa, the medians of the p99 differ by under 3%, but three runs of 45 s spread by far more than 5%.
**The target is missed at saturation**, by ranges that do not overlap: the mixed load is 8% slower, and only writes 14%. The writer probably limits both, since
the mixed load's queue moves from the reads to the writes. The last profile, before the fix of the casts, had 20.3 against 16.5 µs for each write; `nextval` (0.75 µs)
and the explicit rowid were the largest other known parts. Drawing the sequence's value before the writer, and appending that rowid without a search, were not tried.

## Other measurements

- `BenchmarkPointStatements` on three cores, beside the database `quorate`: an update takes 3.8 against 3.4 µs, and an insert 2.9 against 2.1 µs.
- `pgbench -i -s 10` on one node takes 10.5 s. `COPY` costs 2.3 µs a row, but runs in the transaction, then on the writer until that gives up, and then as a job.
  Turning the primary key into the rowid takes 3.5 s, of which 2 s is an abandoned attempt on an idle writer.
- pgbench's TPC-B script on three nodes that share three cores with it, through a follower, 8 clients, scale 5: 535 to 612 transactions a second. With the leader
  killed and wiped, none of 5,520 failed, the balances matched the history, and `quorate verify` passed.
- A domain with a regular expression costs 24 µs a row if its query is compiled for each, and 3.6 µs with the compiled query kept for the statement.
- Django's own suites, with an ICU collation and `pgcrypto` removed from their models. The schema, introspection, constraint and index suites: 9 errors in 420 tests.
  The query suites: 112 in 2,124, of which 77 followed from `EXPLAIN`, then refused, and 20 from `JSON_OBJECT` and `JSON_ARRAY`. Its `EXPLAIN` test also needs XML and YAML.
- An expression in SQLite's schema runs without a catalog, in an index build and in the check of a restore. One with an enum's OID failed there, so the lowering
  passes `float8` instead.

## Remaining work, in order

1. What [real schemas](postgres-real-schemas.md#remaining) lack. Then `NOT ENFORCED`, `CREATE COLLATION`, a domain over a domain, and policies of row-level security.
2. A schema change takes time in proportion to the number of objects: it scans `sqlite_schema` and copies the catalog's maps.
3. A rewrite of a large table is a long write. `COPY` refuses `WHERE`, `DEFAULT` and `ON_ERROR`.
4. Two transactions that define objects in one database conflict if their results show OIDs.
5. `CREATE DATABASE ... TEMPLATE`. `pg_type` lacks the row types of the catalog's own relations and the domains of `information_schema`. `pg_proc` lacks the
   functions with `internal` arguments, and those of extensions.
6. Small differences: 23503 names no constraint if `SET DEFAULT` sets the key that is being deleted; `ON UPDATE CASCADE` does not copy a change of scale, such as 1.0 to 1.00;
   `enumsortorder`, and the name of an array type that collides, can differ.
