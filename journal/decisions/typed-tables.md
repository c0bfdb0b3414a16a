# Types belong to the table

Status: current

## Problem

Release 0.3.0 enforced types only over the PostgreSQL protocol. On the same table, libSQL stored 9.00 for `50.00 * 19.00 / 100`, kept 10.005 in a `NUMERIC(12,2)`, deleted today's row with `d + 90 < CURRENT_DATE`, and accepted a UUID key a second time in upper case.

## Where to translate

Only the last option was built; the others were judged by reading.

| Option | Verdict |
|---|---|
| Checks and triggers on the table | They see the value 9, not the integer division that produced it, and no `WHERE` |
| Refuse typed tables through libSQL and HTTP | Breaks `quorate sql`, the console and every statement that was right |
| Translate in the adapters, with the plan cache of `pgwire` | A plan needs a schema version and a retry. `pgwire` handles `ALTER TABLE` followed by `UPDATE` with an interactive transaction, but an HTTP request is one write under one idempotency key, and need not be atomic. Requests on untyped tables would fail during migrations too |
| **Translate in the session, after SQLite has compiled the statement** | The schema is exactly the one that the statement runs under. The authorizer has already named every table behind views, triggers and foreign keys, so an untyped statement is never parsed. The statement cache holds the plan |

The translator and the loader of relations are shared with `pgwire`. The price is a second compilation, on the writer's goroutine for a write. `BenchmarkEnforcedTypes`, five runs on two shared cores:

| Point query | As written | Translated |
|---|---|---|
| Cached | 2.34 to 2.47 µs | 2.73 to 2.81 µs, no allocation |
| Not cached | 20 to 21 µs | 40 to 63 µs |

## Which tables

0.3.0 left no trace of the protocol: `CREATE TABLE t (id INTEGER PRIMARY KEY, net NUMERIC(12,2))` is stored with the same bytes from both. So old tables need a guess, and `docs/typed-tables.md` lists its evidence and the override. A wrong "typed" refuses some statements; a wrong "untyped" keeps wrong sums.

| Marker | Verdict |
|---|---|
| A record outside the schema | Lost in a backup or dump, and must follow `RENAME` |
| A named `CHECK (1)` on every table | drizzle-kit compares checks by name, so `push` would presumably rebuild the table without it. Kept as the manual override, because `ALTER TABLE` can add it |
| **A comment before the first column** | Survives `DROP COLUMN` there; after the last column it would be deleted with it |

A table from libSQL or HTTP gets a comment only if the guess could take it for typed, so most definitions, and all of Drizzle, Knex and GORM, are stored as they were sent.

## A wrong guess must not change a result

On a libSQL table with a `NUMERIC` column, `n / 2` went from 2 to 2.5 with the upgrade, and an ISO timestamp was stored as other text. Only the last option was built.

| Option | Verdict |
|---|---|
| SQLite's result without a marker | Keeps the wrong sums on every PostgreSQL table of 0.3.0 |
| Refuse each statement that could differ | That is every insert with a date or numeric parameter |
| Run both statements and compare | Doubles every write, and cannot stream rows |
| **Compare both results of one operation, for each row** | Equal results stay accepted. The operands are computed twice, so volatile ones are left out, and so are definitions, which would outlive the marking |

`docs/typed-tables.md` lists what is not compared. Forcing the comparison on in the differential test found that formatting NULL for the error message overflowed the stack.

## Ambiguous counts as typed

The first guess took `DATETIME`, a quoted `DECIMAL`, or any column in backticks as proof of a SQLite application, and `TIMESTAMP` as no evidence. None is proof: 0.3.0 accepted `DATETIME` over the PostgreSQL protocol, and `ADD COLUMN` through libSQL can append anything. Such a table still gave 9 for `50 * 19 / 100`. Since a wrong "typed" now costs an error that names the remedy, and a wrong "untyped" a wrong sum, only these count as proof:

| Proof | Reason |
|---|---|
| A nullable key, a key without its form index, an untranslated `DEFAULT CURRENT_TIMESTAMP` | The translator of 0.3.0 never left them |
| Backticks or an unsupported type up to the first suggestive column | They cannot have been appended after it |
| `DATETIME` after a quoted name or with SQLAlchemy's separator; `"name" DECIMAL` with the key or indentation of Prisma and Django | These ORMs write other types for PostgreSQL |

Counting every table as typed was rejected: with only `INTEGER`, `TEXT` and `BOOLEAN`, nearly every handwritten SQLite table would refuse `upper('é')` or text in an integer column. The price of counting `TIMESTAMP` is that the Go client's `time.Time` with nanoseconds is refused there until the table is marked.

| Silent difference | Now |
|---|---|
| `'true'` for a boolean; the real 42.0 for text, which missed a stored `'42.0'`; a default that is rounded | Compared |
| A new trigger or generated column | Refused if it needs a comparison, which it would keep after the marking |
| A marked table gave its `LIKE`, NULL order and rounding cast to the other tables of a join | Each expression records the typings of its columns |
| A view of untyped tables was translated with the statement that joined it | It is not expanded, so SQLite evaluates it |

Exact `numeric` sums and a date's midnight stay uncompared: SQLite's result is the erroneous one, and the comparison would exclude indexes.

## How much of PostgreSQL

Both extremes were on main for a while.

| Semantics | Harm |
|---|---|
| All of PostgreSQL's | Once the translator gave `json_array` its PostgreSQL meaning, it would drop the NULLs from the rows that an ORM packs into it. `LIMIT -1` failed, and NULL for a generated key would too |
| Only the types | `DELETE ... LIKE 'tmp-%'` deletes `TMP-4711` from `quorate sql`, and keeps it from psql |
| **PostgreSQL's operators and scopes, SQLite's functions** | Chosen for a table with a marker. A table that is typed by a guess gets only the types, so a wrong guess cannot change a search or an order |

## Parameters

PostgreSQL's clients send text and let the server infer a type. These clients send a storage class, and `@libsql/client` sends every number as a real. Inference alone makes `quantity / ?` with 2.0 an integer division, and `SELECT ?` text. Declaring alone refuses `day + ?` and `substr(s, ?)` from JavaScript. So a parameter has the type of its literal where the statement accepts that, and the inferred type elsewhere. A bisection finds the split once for each combination of classes.

## The cost of a cached statement

The point query above was the wrong benchmark. Its surcharge, now about 0.25 µs, is less than the request path has saved. A batch of writes cost up to 88% more than in 0.3.0: each value became a `big.Int` twice, and `pg_store` parsed its type name for every row.

Server CPU time in µs for each statement: a standalone node on 4 AMD EPYC cores, 8 connections, medians of nine alternating runs of 0.4 s, with ranges. The write is `UPDATE invoices SET net = ?, code = ? WHERE id = ?`. libSQL sends every number as a real, like JavaScript.

| Statements in a request | Protocol | 0.3.0 | Before | After |
|---|---|---|---|---|
| 1 read | PostgreSQL | 55 (39 to 62) | 22 | 22 (19 to 30) |
| | HTTP | 54 (38 to 68) | 26 | 24 (22 to 35) |
| | libSQL | 55 (43 to 75) | 33 | 28 (23 to 34) |
| 1 write | PostgreSQL | 106 (90 to 162) | 84 | 74 (67 to 106) |
| | HTTP | 147 (112 to 225) | 87 | 80 (66 to 145) |
| | libSQL | 171 (117 to 241) | 94 | 87 (62 to 151) |
| 50 reads | PostgreSQL | 7.3 (5.1 to 10.5) | 6.1 | 6.8 (5.1 to 8.7) |
| | HTTP | 4.8 (4.2 to 5.6) | 4.4 | 4.2 (3.3 to 4.8) |
| | libSQL | 6.7 (4.8 to 9.5) | 9.2 | 6.6 (4.7 to 8.3) |
| 50 writes | PostgreSQL | 14.6 (10.9 to 17.2) | 12.9 | 9.7 (6.0 to 20.2) |
| | HTTP | 7.1 (5.7 to 8.8) | 13.3 | 7.8 (5.2 to 9.3) |
| | libSQL | 10.3 (6.4 to 12.1) | 17.0 | 9.1 (7.9 to 11.8) |

The last two rows are within the noise of 0.3.0: a series before the last change below had 7.4 against 7.9 for HTTP, and 10.0 against 9.1 for libSQL. Each change by itself, for 50 writes, in a series of its own:

| Change | HTTP | libSQL |
|---|---|---|
| Decimals of up to 15 digits convert with machine integers, and type names are cached | 15.9 to 11.1 | 19.3 to 12.9 |
| The conversion of a parameter becomes a further parameter, computed before the statement runs. Like a literal, it then fails even if no row matches | 8.4 to 7.4 | 10.7 to 10.0 |
| A real that only such conversions use is not formatted as text | Not measured alone | |

## Wrong guesses

- "A table that the authorizer reports is used by the statement." A foreign key reports its parent, which would have changed `LIKE` on an untyped child. Only named tables and views count. For the rest, the audit of stored triggers runs.
- "Every reported name can be described." `generate_series` cannot without arguments, and every query on it failed.
- "Only the types" was harmless on a wrongly guessed table. A model-written review found that `CAST(julianday(a) - julianday(b) AS INTEGER)` rounded, and that a `DATE` column dropped the time of an ISO timestamp. The first truncates again, and the second is refused.
- "Every `ADD` has a column name." `ADD CHECK` has none, and the test for backticks panicked on it.
- "A dump is plain SQL." Replayed through `quorate sql`, its table of 0.3.0 was marked untyped. Its triggers are already translated, and `1.010000000000000009e+00` means 1.01.

## Primary keys that accept NULL

A typed table refuses NULL in its key through every protocol. Other tables must keep SQLite's rule: Drizzle's migrator declares `id SERIAL PRIMARY KEY` in `__drizzle_migrations` and stores NULL in it for every migration, and restored files can hold such rows.

## Differential run

A run of 1,000 new seeds was started on two overloaded cores and stopped after 75. Of 21,073 statements that the PostgreSQL protocol accepted, 21,043 gave the same result, none differed, and 30 (0.14%) were refused. Nearly all refusals were `text || n + 1`, which SQLite groups differently. The run also found a false one, now fixed: SQLite copied the constant of `date = timestamp` into the guard of the column.

## What stays

A leader of 0.3.0 does not know the flag on a statement, so writes are enforced only once the leader is upgraded.
