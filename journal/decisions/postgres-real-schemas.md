# The schemas of real applications

Status: current

## Problem

The ORMs' own suites passed, but they generate plain DDL. People write triggers, functions and partitions by hand. So the schemas or complete migration histories of
20 open-source projects were loaded with psql into one node and into PostgreSQL 18.6. The [manual](../../docs/postgres-applications.md#schemas-of-applications) has the result.

A second program then inserted a row into each table, updated and deleted it, read each view, called each function with sample arguments, and prepared and executed
the projects' own query files. It compared rows and errors. Loading alone would have missed `NOTIFY` and `CREATE TABLE` in a trigger, because a body is compiled
when it runs. Its false alarms were random values, sequences that its probes had advanced, and the order inside aggregates.

At first 10 of the 20 loaded without a further error, and now 14. Neither the projects nor the programs are in the repository.

## What was missing

| Projects | Gap | Design | Rejected |
|---|---|---|---|
| 4 | Deferred constraint triggers | The statement makes its transaction stateful, so the commit repeats it. The writer then runs one more statement, which fires them before it checks locks | Firing in `Session.Commit`, which follows those checks. A statement that the protocol appends: a request's client does not know in advance that it needs one |
| 3 | A function in PL/pgSQL in an index, a check or a generated column | SQLite's definition contains the function and those that it names, as JSON | A call by OID: an index build and a restore have no catalog, the function may be uncommitted, and replacing it would corrupt the index |
| 3 | Transition tables | The rows are skipped entries of the trigger queue, so a rollback removes them. A statement reads them through an added `WITH` | A new kind of source in the analyzer |
| 3 | `CREATE AGGREGATE` | A built-in aggregate collects the rows, with `DISTINCT` and `ORDER BY`, and the interpreter folds them | An accumulator in Go for each step. It would save the memory, and allow `OVER` |
| 3 | A definition or `NOTIFY` in a trigger | Allowed once no write is in progress | |
| 2 each | Polymorphic functions, `TRUNCATE` triggers, hash partitions, `ltree`, `ALTER TRIGGER`, `SET` of a function | | |
| 1, and pg-boss | A foreign key of one partition | The engine checks the changed rows of both sides, again at commit | A virtual column as SQLite's child key, which every reader of rows would have to skip. Hidden triggers, which make all writes of both tables run row by row |

Faults found on the way:

- A repeated statement that notified always failed with 40001. The hash of its rows included those of the queue, which have the time.
- An index on a function that claims to be immutable and converts a `timestamptz` had other entries for each time zone. Such a function now runs in UTC.
- One assignment in Go read a slice element after the call that deleted it, so two constraints of a partition shared an OID.
- `pg_dump` printed `gin_trgm_ops` without its schema, so the dump did not load into PostgreSQL.

## Speed

Single runs on two cores of a busy machine. PostgreSQL had `fsync=off`.

| Seconds | PostgreSQL | Quorate |
|---|---|---|
| A dump with 184 tables | 1.9 | 8.4 |
| 352 migrations, each in a transaction | 5.2 | 18.5 |
| Insert 300,000 rows with a check and a generated column in PL/pgSQL | 1.0 | 4.6 |
| Index that function | 0.27 | 0.80 |
| Delete 100,000 rows with a deferred trigger | 0.43 | 2.7 |
| Insert 200,000 rows under a partition's foreign key | 0.83 | 0.73 |

LedgerSMB's 30,000 lines took 59 to 83 s. About half of a profile was the replay of an open transaction: once that has changed the schema, undoing a statement discards its copy.
Of a replayed `CREATE INDEX` among several thousand objects, 60% is SQLite's execution, mostly its scan of `sqlite_schema`, and 19% the copy of the catalog's maps. The fixes would be a rowid bound
in the program's `ParseSchema`, and persistent maps. Neither was built.

## Remaining

By the number of projects: `UPDATE` and `DELETE` of a table with heirs (2); then one each for rules, user-defined ranges, `FOREACH ... SLICE`, `txid_current()`, `xmin`, `xpath`,
`CREATE COLLATION`, a foreign key from `character` to `varchar`, the row types of the catalog's views, and a user-defined type in a function of an index. Policies of
row-level security are refused. `txid_current()` could be built from the time and the session, but would then repeat across nodes.
