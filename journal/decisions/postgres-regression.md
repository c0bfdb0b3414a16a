# PostgreSQL's regression files, and what they made us build

Status: current

## Problem

The target is that 80% of the valid statements of 39 regression files give PostgreSQL's result, the rest fail, and none
differs silently. The compiler had not been measured against it, and had three known silent differences.

## Method

The files are those of the commit that stamps 18.6: `boolean`, `text`, `strings`, `int4`, `int8`, `numeric`, `uuid`, `date`,
`timestamp`, `timestamptz`, `interval`, `enum`, `arrays`, `jsonb`, the six `select` files, `subselect`, `union`, `case`, `join`,
`aggregates`, `window`, `with`, `insert`, `insert_conflict`, `update`, `delete`, `returning`, `copy2`, `transactions`,
`create_index`, `foreign_key`, `alter_table`, `sequence` and `identity`. They and their driver stay outside the repository.

Each file gets a new database on both servers, with `test_setup` and the indexes of `onek` and `tenk1`. Each statement goes
through `differential.Statement.Run`, with a timeout of 4 s. Inside a block, a savepoint undoes an error that only Quorate has.
If only one server accepts a write or a definition, the driver rebuilds the tables that it names from PostgreSQL's columns,
constraints and rows. A later difference on such a table counts as not comparable, and stays in the denominator.

| | The same, rebuilt | Not rebuilt | Another result, rebuilt |
|---|---|---|---|
| 0.5.0, with an earlier driver (10,992 statements) | 41.4% | | 33 |
| The compiler before this work (11,145) | 79.1% | 65.7% | 66 |
| After it, with the new types, functions and definitions of the same days | 87.6% | 84.8% | 83 |
| With the [join planner](postgres-join-plans.md), and further types, functions and definitions | 89.3% | 86.5% | 91 |
| The release candidate, d8fe4dc1. It also refuses to attach a table with another order of columns, which costs about 20 | 89.3% | 86.6% | 67 |

Rebuilding flatters: it turns a refused temporary or partitioned table into a plain one. That is why both figures are given.
The differences grew because more statements now run. `docs/postgres-queries.md` classifies them; a model read the statements and
judged the window ties from their data. **The target of no silent difference is missed** by
[20 statements about storage](../bugs/postgres-3.md). Refusing `reltoastrelid` would break psql's `\d` and `pg_dump`, and an invented TOAST table would be a false answer.

The last 21 that could be corrected or refused concerned transaction modes, `CLUSTER`, `pg_stats`, `pg_enum` and `CREATE TABLE AS` on the catalog. Examining them found worse:
a new default changed the modes of the open block, so `SHOW` could report serializable in a read-committed one. The timeout in `subselect` was a `NOT EXISTS`
that a semi-join repeated for each of its rows. One timeout remains, of an infinite recursion inside another under a `LIMIT`.

The files at the head of the 18 branch crash 18.6 itself. Use those of the release.

## Files that nothing was tuned on

93 further files ran once, with rebuilding. Of their 16,648 valid statements, 77.3% gave the same result and 335 another. A model read most of those, and the statements that only
Quorate accepted. The large majority follow a refusal (date styles, rules, scrollable cursors, `setseed`), or are catalog details and printed definitions. These were bugs, and are fixed:

| Bug | Effect |
|---|---|
| The path method `timestamp()` applied the session's offset | A wrong time outside UTC |
| `DISTINCT ON` without `ORDER BY` ran before set-returning functions | Too many rows |
| Two overloads that defaults make equal | The older one ran, where PostgreSQL reports 42725 |
| `EXECUTE` on a user's aggregate | It was not checked |
| `ON COMMIT DROP` of a parent whose heir has `DELETE ROWS` | An internal error ended the connection |
| `LIKE ... INCLUDING INDEXES` beside a primary key | Two primary keys |
| `JSON_QUERY` and `jsonb_to_record` for an array | An object or a quoted string was accepted |
| `information_schema` | Every view was read-only, and domains had no checks |

So the 39 files had stopped measuring what is wrong. More of this kind should be expected in features that few applications use. `has_column_privilege` of a dropped column,
`pg_has_role` of `pg_database_owner`, the validity of partitions' indexes and the triggers of partitions in `pg_trigger` still differ. Quorate accepts invalid storage parameters and mixed `C` and `POSIX`.

## Decisions

| Problem | Options | Choice |
|---|---|---|
| `MERGE` | One set-based statement for each action changes the order of rows, so unique keys and triggers would differ | One join packs the action and the values of each row. `RowMerge` writes them one at a time: 50,000 rows take 5 times PostgreSQL's time |
| A recursive term with a subquery, `DISTINCT`, a window or `LIMIT` | SQLite runs the term for one row at a time. A loop in Go cannot run inside a correlated subquery | The recursive table has one row for each iteration, which holds that iteration's packed rows. With `UNION`, each iteration copies the earlier rows |
| `RANGE` offsets in months, zoned days, `numeric` or floats | SQLite adds one constant to the key | An aggregate over `CURRENT ROW AND UNBOUNDED FOLLOWING` receives the whole partition, and each removal tells it the current row |
| Order of writes in `WITH` | All ran first, so `WITH d AS (DELETE ...) INSERT` of the same key succeeded where PostgreSQL fails | A write runs before its reader, and an unread one last. Statement triggers are steps of their own, and fire once |
| A function that reads the written table | Refusing each function with `EXECUTE` would break working defaults | A row plan computes each row after the previous one is written. The same plan lets a function write for each row |
| What a function reads and writes | The compiled plans of its body would be exact, but exist only once it runs | The words of the body, through views and other functions. Writes of triggers and of `EXECUTE` are not followed |
| A conditional upsert that meets its own row | Writing one row at a time needs four statements for each | `TrackRow` keeps the written rowids. 19,500 rows took 48 ms, against 59 ms with the former check afterwards (single runs on a busy machine) |

## Wrong guesses

- "SQLite computes all rows of an `INSERT` first" holds only if the `SELECT` names the table. A stable function saw the earlier rows.
- The conditional upsert seemed too rare to fix. The generator reached it in a run of new seeds.
- A new helper reused the OID of a `pgcrypto` function, and silently called that. Helpers of this layer have 15800 to 15899.

## The guard

`FuzzNestedStatements` nests 62 constructs and bounds the allocated bytes. It found that nested `DISTINCT ON` and `WITH TIES` were exponential
inside SQLite, which copies a flattened subquery to each use, and that repeated operands allocated 2 GiB before the limit on one expression
applied. The limit now also covers the sum. With the join planner it did not get past its seeds, which a test run hides: two took 12 s and ended at the memory limit of 1 GiB.
SQLite copies a subquery that is a sort key, and each level of an iterated recursion, so the work doubles with each level. A sweep of all pairs of constructs then showed up to 17 s in
SQLite's quadratic passes over the 16 MiB that one expression could have. Now such levels are counted, and an expression may have 1 MiB and 64 times the size of the text.
A run of 120 s and 7,541 inputs then passed. Two longer ones stopped at the fuzzer's own limit of 10 s for an input, which its instrumentation makes several times slower. The first input took 24 s without that,
in the analysis of nested recursions, and now takes 0.8 s. **The second, 218 nested `EXISTS`, still takes 2.3 s**, in `ir.GetUsage`. Each block computes the usage of all that it contains.

Wide statements were quadratic in the analysis, which cannot be canceled: 20,000 sort keys, aggregates, `WITH` queries or `WHEN` clauses each took
over 6 s. They now have limits or linear code. **[30,000 terms with constants](../bugs/postgres-2.md) still keep SQLite's own compiler busy for 5 s.**

## Generated statements

| Test | Seeds | Result |
|---|---|---|
| `Relational`: joins, subqueries, groups, recursion and writes | 20000 to 20999 | No difference |
| `GeneratedStatements`: expressions of all types, and writes | 11000 to 11999 | 143,241 equal results, 1,672 equal errors, 110 refusals, 21 that depend on the order of evaluation |
| `Relational`, with the join planner | 41000 to 41999 | No difference |
| `GeneratedStatements`, likewise | 40000 to 40999 | 144,791 equal results, 1,590 equal errors, 73 refusals, 26 that depend on the order of evaluation. The report executor also ran 83,852, with equal results |
| `GeneratedReports`, with the executor's buffers outside the heap | 43000 to 43019 | No difference |

On the release candidate, d8fe4dc1:

| Test | Seeds | Result |
|---|---|---|
| `GeneratedStatements` | 81000 to 81999 | 143,055 equal results, 1,667 equal errors, 101 refusals, 27 that depend on the order of evaluation. No difference |
| `Relational` | 82000 to 82999 | No difference. PostgreSQL itself failed with XX000 in 82310 |
| `Lookups` | 83000 to 83999 | No difference |
| `GeneratedReports` | **944, not 1,000**, from 80000 and from 95000 | No other result. In 2, a window's argument failed for a row that no frame includes, where PostgreSQL does not compute it |
| `SchemaChanges` | 81000 to 81999 | **[10 differ](../bugs/postgres-4.md)**: 7 in the name of an index, 1 in a printed default, 1 in a scale, and 1 by an error |

`GeneratedReports` ran out of time. Its test process had also grown to 11 GB after 420 seeds, so run it in groups of 25.

Seed 11900 left other rows, and both results were valid: two unordered source rows of `ON CONFLICT DO NOTHING` had the same key. The generator now
avoids that. An earlier run, from seed 10000, found the silent difference of the conditional upsert.

Longer runs of the two generators that had had few seeds found more: two of 190 of `GeneratedReports` that a window's `FILTER` did not protect its argument, and one of 300 of
`SchemaChanges` an accepted `USING`. The first led to a search for guards that applications rely on, although PostgreSQL promises no order. Two more failed where it does not:
`b <> 0 AND a / b > 1` as a value, since SQLite stops early only in conditions, and `ref::integer = 2 AND kind = 'n'`, since it propagates the constant into the guard. The generator of
expressions tolerates such errors as depending on the order of evaluation, so it had hidden them. Moving all guarded terms to the end was rejected: one can itself protect a later term.

PostgreSQL 18.6 itself failed three times, so the generators avoid or tolerate these: it crashes on `old` or `new` in the test of an `= ANY` subquery in
`RETURNING`; it reports 21000 for `SELECT max(key) ... WITH TIES`; and it folds `'empty'::int4range @> x` to false where `x` is null.

## Remaining

- A function that writes is still refused in `WHERE`, under `CASE`, in an aggregate, in `RETURNING` and as a lateral source.
- A function in `SET` that updates the same row causes no error 27000.
- `xmin`, which Npgsql uses as a concurrency token, and `WHERE CURRENT OF`.
- `JSON_VALUE` and its relatives cannot be printed, so no view or index can have them.
