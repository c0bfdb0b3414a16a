# Giving queries PostgreSQL's meaning

Status: current

## Problem

Release 0.3.0 [typed every value](typed-sql.md), but passed names, joins, `WITH` and unknown functions to SQLite as written. A model-written review found `DELETE ... WHERE EXISTS (SELECT 0 a WHERE a = 0)` deleting every row, and two uses of one `gen_random_uuid()` column differing. It also showed that the documented differences of `LIKE` and NULL order lose rows. The differential generator had one table and unique names, and wrote `NULLS LAST` itself, so it could find none of this.

Two constraints shaped the fixes. Stored definitions keep their meaning, so the translator has two dialects, and reads every stored text in SQLite's. And a leader of release 0.3.0 must run what an upgraded follower translates, so there is no new SQL function.

## Names

The translator now resolves each column itself, and writes SQL that has only one reading.

| Construct | Written as |
|---|---|
| A column | Qualified, unless its query has one table |
| `USING`, `NATURAL` | `ON`, with the merged column as the left one, the right one or `coalesce` |
| A right or full join after a comma | In parentheses. For other joins the grouping is irrelevant |
| A table or common table that shadows another | Under a generated name |

We first renamed nothing but common tables that PostgreSQL hides, and expected qualifiers to suffice. The new generator refuted that within 130 seeds. SQLite shows an `ON` clause the tables to its right, so `r.a` was captured there. It also takes `WITH y AS (WITH y AS (...) SELECT 1 UNION SELECT a FROM y)` for a recursion, and returned 1 for 6. A second test runs the same generated queries in SQLite's dialect with and without translation. It found two kinds of join that the rewrite wrongly refused.

Seed 2008 found a fault of SQLite itself. It drops the `ORDER BY` of a common table for a reader that joins it, and then answers another reader's `min()` from the end of the same, unsorted rows. A sorted common table that may be read twice now gets a `LIMIT`, which keeps the sort.

## `LIKE`

| Option | Verdict |
|---|---|
| `PRAGMA case_sensitive_like` | Changes stored checks and indexes, and the other protocols |
| A function of ours | `LIKE $1` would fail in every write until the leader is upgraded, and no index applies |
| `GLOB`, with the pattern converted by nested `replace()` calls | Chosen. A literal is converted during translation. Bytes that UTF-8 lacks serve as placeholders |

For the same reason, a failure at run time and a lossless conversion are prefixes of the type name in `pg_fit` and `pg_store`. Release 0.3.0 fails on the first, with another message, and ignores the second.

## NULL order

`NULLS LAST` is omitted for a key that cannot be NULL, so the benchmark workloads keep their SQL. We assumed that SQLite handles the rest through the index. It does only for the first sort key, and not after `GROUP BY`. Times in ms for `LIMIT 10` on 200,000 rows, with indexes on `n` and on `(s, at)`, where `s` has three values; two single runs from psql on busy cores:

| Query | 0.3.0 | First attempt | Final |
|---|---|---|---|
| `ORDER BY n` | 0.06, 0.18 | 0.17, 2.0 | 0.10, 0.23 |
| `ORDER BY s, at` | 0.06, 0.13 | 0.12, 0.24 | 0.09, 0.12 |
| The same after `(s, at) > (...)` | 0.06, 0.18 | 15, 29 | 0.09, 0.15 |
| The same in a join | 0.06, 0.12 | 162, 271 | 0.12, 0.26 |
| `GROUP BY n ORDER BY n` | 0.05, 0.12 | 185, 228 | 0.11, 0.25 |

The first attempt searched once for each leading value of `s`, and only in a single table without groups. That lost the start of a row range. The final form takes the union of the leading rows in index order and the leading rows of the kind that moves forward. Without `LIMIT`, with `HAVING`, or in a join with a view, the sort remains.

A view has no rowid. Restricting the leading values of `s` instead would still sort a third of the rows. So a view or subquery that only filters, joins and renames is repeated as a subquery with the rowid as an extra column, which SQLite flattens. A stored view keeps its text, because lowering it again would translate it twice. On 200,000 rows, a cached `ORDER BY c, d LIMIT 5` through a view takes 0.14 to 0.42 ms from psql, against 0.08 to 0.19 ms in 0.3.0 and about 150 ms before.

## Volatile functions

SQLite copies a subquery's expressions into each use. `LIMIT ... OFFSET 0` prevents both flattening and the push-down of conditions. We first put it on a wrapping query; SQLite flattened the inner one into that, and `SELECT random() r ... ORDER BY r` came out unsorted. A volatile key of `GROUP BY` is computed twice, and a volatile condition of a join runs in the outermost loop, so both are refused.

Making `random()` a fraction silently turned `BIGINT DEFAULT (random())` into 0 or 1, as a model-written review found. That assignment is refused. With `%` and the bit operators, which PostgreSQL lacks for fractions, it is still SQLite's integer.

## Stored values

We first refused every NULL for an `INTEGER PRIMARY KEY`, which broke our own JDBC test: `VALUES (NULL, ...)` is how SQLite's dialect asks for a key. The keyword still does. A NULL from a parameter or a query fails.

SQLite replaced the column in the guard `pg_check(at) AND at = '...'` by the literal. The guard of an unindexed column is now part of the operand, `CASE WHEN pg_check(at) THEN at END`, which no plan can separate from the comparison.

Making every read of a stored date strict changed the text of expressions, so that indexes of 0.3.0 no longer matched `ON CONFLICT`. Arguments keep the old text, and only assignments are strict.

An untranslated trigger can overflow 64 bits. Refusing its arithmetic would refuse every counter, so the engine checks the rows that such a statement stores. It does not do so for a write through HTTP or libSQL that names only untyped tables.

## The listed differences

Each row of "Remaining differences" was tested for a statement that PostgreSQL accepts with another result. We expected names that differ in case, and the name of a table function's column, to be cosmetic. Both lost data: `DROP TABLE IF EXISTS "Words"` dropped `words`, `ROLLBACK TO "A"` stopped at `a`, and the `value` of `generate_series` captured an outer column.

| Subject | Rejected | Choice |
|---|---|---|
| `CURRENT_TIMESTAMP` in a text column | PostgreSQL's text everywhere: SQLite's date functions yield NULL for `+00`, so stored views and indexes would silently lose the new rows. Refusing everywhere: `TEXT DEFAULT CURRENT_TIMESTAMP` is common | PostgreSQL's text in a table that was created typed, whose date functions accept `+00`. SQLite's text in other tables, where a refusal [broke programs of 0.3.0](wrong-answers-review.md#second-review) |
| `IF EXISTS` with another case | A lookup during translation: the catalog has no indexes by name, and `DROP` would begin to depend on the schema | A precondition on `sqlite_schema` |
| `now()` after an idle `BEGIN` | Beginning on the leader at once costs a round trip | The transaction carries its age, so the nodes' clocks need not agree |
| Time zone in definitions of 0.3.0 | Refusing all that name a `timestamptz` | The audit recovers the types of the stored calls. One function served both as a cast and as the canonical form, so it counts as a cast unless its caller or a new marker says otherwise |

## Constant expressions

PostgreSQL's planner evaluates immutable constants, so `UPDATE t SET code = upper('toolong')` fails without a row, and the same with a `timestamptz` cast to text does not. Five of 300,000 statements differed for this reason. Folding in the translator would need a second implementation of SQLite's functions. The largest constant parts of the results and assignments become guards instead, which SQLite evaluates once.

The first guard was `typeof(x) <> ''`. It passed the fixed scripts, and the sweep refuted it at once: the comparison took the collation of an interval inside `x`, and no row matched. Constants under `CASE`, `coalesce`, `AND` and `OR` next to a column, or in `WHERE`, still fail only when a row reaches them.

## What the generator could not see

With 1,000 clean seeds, about 400 model-written statements still found about 20 silent differences. A clean sweep says little about constructs that the generator lacks.

| Kind | Examples |
|---|---|
| The same text, another parse | Nested comments; `j -> 1 - 1`; `::interval day`; `a LEFT JOIN b CROSS JOIN c ON x`; `CITEXT`, which contains `TEXT` |
| A statement sees its own changes | A common table in `RETURNING`; a subquery on a table that a cascade changes |
| A cascade skips the conversion | `ON UPDATE CASCADE` stored 1.25 in `NUMERIC(5,1)` |
| SQLite's own shortcuts | `EXISTS (SELECT DISTINCT ... OFFSET 1)`; `string_agg` of empty strings in a moving frame |
| Our own rewrites | `greatest(NULL, random())` drew twice; `round($1)` chose `numeric` |

The generator had four gaps. It wrote the order of NULL itself in five templates, had no nullable unique or foreign key, and ran only in UTC. And a write that only Quorate accepted ended its seed, which cut 484 of 1,000 seeds short. The new templates found a cascade that broke `MATCH FULL`, and a captured name in a table function's argument.

Of 2,707 statements that only Quorate accepted, 912 applied `json_each` to an array or scalar, and all others but one were ill-typed. Most of the 484 writes used a number as a condition or a boolean as a number, as SQLite allows. Two kinds could store a meaningless value, and are now refused: `->` on a number or date gave NULL, and `date()` took a time or an interval.

## Sweeps

The generator changed between these runs, so only the last four rows have today's statements.

| Seeds | Result |
|---|---|
| 2000 to 2999 | Passed after the constant guards: 287,090 equal, 4,412 refused |
| 11000 to 12999 | Passed |
| 13000 to 13999 | A refusal without a hint, and an invalid cast in an empty join. An ill-typed query may now succeed with an empty result; at first it could succeed with any |
| 21000 to 22999, other protocols, not all finished | Five views from libSQL or HTTP ignored the padding of `CHAR`. Fixed |
| 30000 to 30999 | 999 passed. Seed 30302 passed once the test formatted large results in linear time |
| 32000 to 32999, stopped after three quarters | `nullif` of a `VARCHAR` stayed one, and so selected another row next to a `CHAR` (32311). Fixed. Not fixed: constants that no row needs (32251, 32867), a tie in `min` (32388), and a sum of -0 (32767) |
| 33000 to 33999, stopped after seven eighths | Only 33163 failed, on an invalid constant in a `coalesce` that no row reaches |
| 40000 to 40999, other protocols | Passed |

## Differences that stay

| Difference | Why |
|---|---|
| Those of `INTEGER`, `NUMERIC`, `CHAR(n)` and booleans | See [the listed differences of types](type-differences.md) |
| Text sorts by bytes | It is PostgreSQL's order in the `C` locale, and that of every stored index |
| `now()` has milliseconds | SQLite's clock has no more, and a default must work in any SQLite. Microseconds would also silently break `WHERE updated_at = $1` in programs of 0.3.0 that pass the value through a JavaScript `Date` |
| `BEGIN` alone, and later all statements with `COMMIT`, has the time of the latter | Only an interactive transaction carries its age, and making this one interactive would let it conflict |
| `DELETE` counts fewer rows under a cascade on its own table | The same rows are deleted. Refusing would forbid deleting a subtree |
| A compound query converts all parts to their common type first | It shows only if a later part is a floating-point number, and earlier ones differ after the fifteenth digit |
| `-> '$.a'` is a path | Release 0.3.0 documents it |
