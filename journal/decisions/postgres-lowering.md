# Lowering PostgreSQL's queries to SQLite

Status: current

## Problem

The translator of 0.5.0 rewrote text, and guessed types. The compiler must give PostgreSQL's result or 0A000, keep point
statements as fast as SQLite's own dialect, and have no quadratic plan where PostgreSQL hashes.

## Literals

| Option | Result |
|---|---|
| Rewrite literals to `$n` before parsing | Rejected unbuilt: `date '...'`, `ORDER BY 1`, modifiers and `ON CONFLICT ... WHERE` need the grammar to know which to keep |
| Parse the original, link constants to literals, pin those that shaped the plan | Chosen. The default is safe: a literal that no step binds is pinned |

A point read with its key in the text takes 3.0 µs, against 11.1 µs in the database `quorate`, which compiles each text.

## Joins without indexes

SQLite builds a temporary index on a table only if it expects over 100 lookups, and caps that estimate at 28 inside a
subquery. That is why `NOT EXISTS` was quadratic. On a subquery in `FROM` it expects to profit from about 4 lookups.

| Option | Result |
|---|---|
| Rewrite `EXISTS` to `IN` | Not built: it covers neither scalar subqueries nor extra correlated terms |
| `MATERIALIZED` common table | Not built: it copies the table even for one outer row |
| Wrap the source in a subquery with `LIMIT -1 OFFSET 0`, with computed keys as columns | Chosen. It streams for one outer row, and is indexed once for many |

With two tables of 50,000 rows, single runs on 3 cores of a busy machine:

| Query | PostgreSQL 18, ms | Quorate, ms |
|---|---|---|
| `NOT EXISTS` on an unindexed column | 20 | 37 |
| Join on `upper(a.t) = upper(b.t)` | 40 | 131 |
| `FULL JOIN` | 24 | 127 |
| Recursion over an unindexed parent | 59 | 127 |
| `EXCEPT ALL`, the worst ratio | 30 | 408 |

The first version still timed out on 9 of 73 such queries. The causes, each now in `lower/testdata/linear.sql`:

- SQLite flattened a subquery, so its column became an expression again.
- A correlated source had an index for its other join, and was left alone.
- Table-valued functions claimed 10 rows. They now claim 1,000, as in PostgreSQL.
- `(a AND b) OR (a AND c)` hid the join term.
- A right side of several tables is computed whole. If an index finds its rows, it is now a lateral subquery: 69 ms became an index search.

## Wrong guesses

- **`COLLATE` on every comparison is not free.** SQLite then uses no index for an `OR` or a row comparison. Only counting instructions
  showed it; every result was right. It is now omitted where a stored column decides the collation.
- SQLite names the columns of a correlated `VALUES` list after its expressions, drops `DISTINCT` under `EXISTS` despite an `OFFSET`,
  and does not group a query whose only aggregate is in a window or after `false AND`.
- Following `NOT MATERIALIZED` tables to their indexes was exponential, and could not be canceled. Only tables with one reference are followed.
- 22 nested row `NOT IN`s take PostgreSQL's planner over 30 GB, without an interrupt check. Give extreme inputs a server of their own.

## Evidence

| Check | Result |
|---|---|
| Generated relational statements, 80 seeds of 200 | 40,957 statements with those that reset the tables, no difference. Earlier runs found two errors in the generated SQL, and no wrong row |
| 28 of PostgreSQL's regression files for queries and writes | Three valid statements had wrong rows (a conjunction or two equal targets as keys of grouping sets; `DISTINCT ON` before a set-returning function). All are fixed or refused. The other differences were ties, the order of evaluation, printed definitions, error codes, and statements that only PostgreSQL refuses |

`Session.Run` with parameters, in µs, the median of three runs of `BenchmarkPointStatements` on three busy cores (one run for the last column):

| | Read | List of 4 | Join | Update | Insert | First run of a text |
|---|---|---|---|---|---|---|
| PostgreSQL database | 2.1 | 5.3 | 6.8 | 3.3 | 2.5 | 56 to 210 |
| `quorate` | 1.7 | 4.2 | 7.3 | 2.4 | 1.4 | 9 to 31 |

The PostgreSQL side includes parsing the parameter from text, which the other does in the protocol. Of a first run, the parser,
the analyzer and the lowering take 16%, 11% and 11%, SQLite's compiler 16%, and the collector 18%.

## Remaining

- The choice of a temporary index rests on SQLite's estimates. Statistics from a nearly empty table can still make a join quadratic.
- The rows between steps are one value of at most 64 MiB. A temporary table would lift that.
- The notices of a statement that fails outside of a transaction block are lost.
- `docs/postgres-queries.md` lists the refusals. [The query rewrites](postgres-rewrites.md) and [the regression files](postgres-regression.md) continue this entry.

## Wrong results that a review found

The generator writes no foreign keys and no functions, so it could not find these. Each now has a script.

| Case | Cause | Fix | Other option |
|---|---|---|---|
| `DELETE` from a tree with `ON DELETE CASCADE` counted 1 row where PostgreSQL counts 4 | SQLite runs an action after each row, PostgreSQL after the last | `lower/self_action.go` counts and returns the rows of a search step | The row-at-a-time write checks the other foreign keys after each row, and would refuse valid statements |
| `SELECT count(*) FROM (SELECT nextval(...) ...)` drew nothing | SQLite replaces unread columns of a subquery with NULL, even behind `LIMIT` | A condition reads each column of a volatile subquery | |
| A volatile function in an `INSERT` of several rows missed the earlier rows | SQLite computes all rows first | Refused if the body names the table | One step for each row of `VALUES` would be exact, and is not built |
| A stable function in an `UPDATE` could see the earlier rows | SQLite computes each row just before it writes it | `FROM (SELECT 1)` if the body names the table | Doing so for every call slows all point updates that call a function |

The last two were replaced by row plans, which [the entry on the regression files](postgres-regression.md) describes.
