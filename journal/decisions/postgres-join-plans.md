# Choosing indexes and join orders by probing the data

Status: current

## Problem

122 queries of the kinds that ORMs send (pages, `IN` lists, eager loading, counts, soft deletion, upserts) ran on tables of a million
rows with skewed values. 35 took over 15 times PostgreSQL's time, and 7 over 2,000 times. The earlier measurements had 50,000 rows, which hid this.

Nearly all had one cause: SQLite started with the wrong table or index. Its statistics are averages over the first 4,000 entries of an
index. They cannot tell `status = 'lost'` from `status = 'paid'`, and it gives no credit to a `LIMIT` that ends an ordered scan. GORM's
`deleted_at IS NULL ORDER BY created DESC LIMIT 25` sorted 990,000 rows.

## Options

| Option | Verdict |
|---|---|
| SQLite's histograms (`STAT4`) | Not built. They need a full scan at each analysis and a compilation for each value, and still ignore the limit |
| Estimates from b-tree descents, passed as `likelihood()` | Not built. They say nothing about where the matches lie in another index's order, or about the rows of a join |
| Run the plans themselves under an instruction budget, and remember the winner | Not built. A transaction that is repeated on a new leader must return the same rows in the same order, so the choice may not depend on history |
| One probe for one table with a limit (the former design) | It covered neither ranges, `IS NULL`, joins nor subqueries |
| **A bounded probe for each candidate, in rounds** | Chosen |

A candidate is a first table with an index, followed by the joins that indexes reach, or the subquery of an `IN` or `EXISTS` read first.
Its probe counts index entries with `LIMIT 1 OFFSET budget`, one stage for each join that can multiply rows. For a candidate that ends early it
traces the first rows through left joins. The budget starts at 256 rows and grows fourfold up to 262,144, after which SQLite plans.
The first success wins, so the loss against the best candidate is at most that factor. A unique key with no such join needs no probe.

The winner is a cached variant with `INDEXED BY`, `CROSS JOIN` and unary plus. A join on a partly indexed key gets one more candidate, with a
temporary index, which competes only if a sample of searches returns over 32 rows each.

## Results

Geometric mean of Quorate's time over PostgreSQL 18.6's, through the loopback interface. PostgreSQL had no JIT and no parallel workers.
Each is the best of up to 9 runs in one pass on three cores of a busy machine, with a timeout of 3 s that counts as its length. Only large ratios are reliable.

| State, each including the earlier ones | Mean | Over 15 times |
|---|---|---|
| Before | 3.10 | 35 |
| The probes | 1.32 | 14 |
| The rewrites below, and no Bloom filters | 0.94 | 7 |
| Bounds for keyset pages, no Bloom filters in subqueries, and the report executor | 0.69 | 3 |

**These figures are tuned.** Of 40 queries written afterwards, 7 took over 15 times PostgreSQL's time, and 4 of those over 1,000 times.
Five were shapes without a graph: a computed column in a subquery, a common table, nested `IN`, `DELETE ... USING`, and Django's `GROUP BY` of two
primary keys. They now have one, so there is no untuned figure for the final state. Expect other shapes to remain.

| Query | Before, ms | After, ms | PostgreSQL, ms | Change |
|---|---|---|---|---|
| `deleted_at IS NULL ORDER BY created DESC LIMIT 25` | 1,101 | Under 1 | 0.25 | Probes |
| A tenant's shipments by a join, with a common status | 1,504 | Under 5 | 1.9 | Probes |
| `IN (subquery) ORDER BY created DESC LIMIT 25` | 990 | Under 2 | 0.4 | Probes, and `EXISTS` |
| An aggregate that joins a table that `WITH` has just written | Timeout | Under 1 | 0.2 | The join gets a plain `SELECT`, in which SQLite splits the `UNION ALL` |
| `DISTINCT ON ... LIMIT 25` | Timeout | Under 2 | 0.6 | `GROUP BY` over the sorted rows, instead of `row_number()` |
| Prisma's `_count` for one customer | 166 | Under 10 | 3.5 | The grouped subquery becomes lateral |
| A join of 20,000 rows on a status and an unindexed time | Timeout | 2,400 | 180 | A temporary index. It is linear, and a `SELECT` now goes to the report executor |
| `EXCEPT ALL` of 200,000 rows | 682 | 142 | 30 | Counting copies |

"Under" is the bound that the driver's cut-off gives. A partitioned table now has a hidden index on its key, whose effect only an instruction count shows.

The probes add time to a short query: 16 µs against 10 µs without them, and 1.0 ms against 0.28 ms for the first execution (one run on a loaded machine).

## Wrong guesses

- **A forced ordered scan was still 20 times too slow.** SQLite first read the whole joined table for a Bloom filter, since it expected all rows.
  It builds one only for a filter on that table alone, so each such filter now sits under a `CASE` on its join condition.
- "A table without a filter is never the best start" is false: a join with a tiny table filters too.
- `HAVING group_concat(NULL) IS NULL` was meant to keep a subquery's `ORDER BY` for `DISTINCT ON`. SQLite looks only at the select list, dropped the order,
  and returned wrong rows. The generator found it before it landed. `LIMIT -1` keeps the order.
- A probe that named one table twice ran for ten minutes on 1,500 rows, and one with `merge_action()` failed its statement. The generators found both; the second had landed.
- The former probe was compiled again at each execution. Probes are now cached like steps.

`DISTINCT ON` rests on two undocumented properties of SQLite: its sort is stable, and a group's bare columns come from its first row. With a limit it also
needs the groups in the subquery's order. The differential tests cover all three, so check them when SQLite is upgraded.

## Evidence

A build whose probes answered at random ran 30 seeds of the lookups and 60 of the relational generator without a difference. A review by a
model found one wrong result in the same day's work: `WITH d AS (DELETE parent) UPDATE child SET key = <the deleted one>` cascaded, where PostgreSQL
reports 23503. It is now refused when it happens.
[2,000 new seeds](postgres-regression.md#generated-statements) found no difference.

## Remaining

| Case | Cost |
|---|---|
| [The sort key equals a column of another table](../bugs/postgres-1.md), whose index has the order | 140 to 260 times PostgreSQL's time on one query. Candidates do not follow equalities for the order |
| The first matches lie tens of thousands of rows into the ordered index | 6 to 14 times: the rounds and then the query each read those rows |
| `GROUP BY ... HAVING ... ORDER BY key LIMIT n` | 32 times. No probe evaluates `HAVING` |
| An inner join with a function, `VALUES` or a subquery that is not flattened; a `FULL JOIN`; over 8 tables; a correlated block | SQLite plans alone |
| `EXISTS` in the probe of an ordered scan | It counts as one row, however many it reads |
| `DISTINCT ON` of several keys or an expression, with a limit | It sorts all matches |
| The probes read pages that the plan does not | A transaction may validate more reads. Not measured |
