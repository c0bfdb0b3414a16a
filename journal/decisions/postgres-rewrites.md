# Query rewrites for PostgreSQL databases

Status: current

## Problem

No ordinary query should be quadratic, or much slower than in PostgreSQL. SQLite chooses join orders and indexes, but it cannot
see through our typed functions, and one cached plan serves all values of a statement.

## Method

A driver outside the repository ran 149 queries of the kind that applications and ORMs send, on 50,000 invoices with 150,000 lines.
It used the loopback interface, PostgreSQL 18.6 without JIT and parallel workers, the best of up to 5 runs, and a timeout of 3 s.
The machine was shared and busy, so only large ratios are reliable. The worst ratio was fixed first.

The geometric mean went from 2.75 to 1.44 times PostgreSQL's time, in one pass each; the last used up to 9 runs, at a load average of 38.
A timeout counts as 3 s: one query reached it only on Quorate, and two on both servers. **That figure is tuned**: the rewrites
were written for these queries. 76 other queries, written afterwards, took 1.62 times before their own fixes.

| Query | Before, as a multiple of PostgreSQL's time | Rewrite |
|---|---|---|
| A correlated `IN`; join keys of different types; a partial index that the query cannot use | Timeout | A temporary index on comparable keys |
| Costly output columns before `ORDER BY ... LIMIT` | Timeout | They are computed after the limit |
| A `FULL JOIN` or `LEFT JOIN` with a filter on the nullable side | 32 to 289 | An inner or one-sided join |
| A join with a grouped view, or `DISTINCT ON`, with a filter on its key | 35 to 157 | The restriction moves into the subquery |
| `WHERE status = $1 ORDER BY id DESC LIMIT n` | 98 to 139; now below 2 | The probe |
| `EXISTS` with a selective inner side | 87 | `IN`, so that the inner side is read first |
| `$1 IS NULL OR a = $1` | 15 to 59 | A guard |
| `min` and `max` in one query | 42 | One index search for each |

23 statements that were sent for the first time took 2.2 times PostgreSQL's time. An `INSERT` of 5,000 rows went from 6.0 to 2.8 times,
after the traversal of the IR stopped allocating.

## Decisions

| Problem | Options | Choice |
|---|---|---|
| Where the rewrites live | In `lower`, they would be lost to the vectorized executor | The package `optimize`, from IR to IR |
| The best plan depends on a value | Compiling each execution loses the plan cache | At most 16 variants, selected by guards that Go evaluates |
| A filter on one index and an order on another | Statistics say nothing about one value, or where its rows lie in the order. A `UNION ALL` of both plans doubles each statement | A bounded probe of both indexes selects the variant |

## Wrong guess

A restriction was moved across a cast from `citext` to `text`, which changes the meaning of equality, and rows were lost.
Another engineer found it, and the generators did not. It is fixed and has a differential test.

## Remaining

[The join plans](postgres-join-plans.md) replaced the probe, and fixed the cases that remained here: a partly indexed join key (quadratic),
`DISTINCT ON ... LIMIT` (416 times), an aggregate after a write in `WITH` (290) and ordered pages (24 to 92). Large joins without indexes
take 3 to 10 times PostgreSQL's time in SQLite, and now run in [the report executor](report-executor.md) unless they write.
