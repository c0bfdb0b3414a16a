# Making reported types behave as those types

Status: current

## Problem

Release 0.2.0 told PostgreSQL clients that a column is `numeric` or `date`, and then ran SQLite's operators on it. A model-written comparison with PostgreSQL 15 tried 92 cases chosen to find differences, and 41 succeeded with another result. `DELETE ... WHERE d + 90 < CURRENT_DATE` deleted today's row, because `d + 90` is the year plus 90. `round(50.00 * 19.00 / 100, 2)` was 9.

## Where to enforce types

Only the last option was built. The others fell to the counterexamples given.

| Option | Result |
|---|---|
| `STRICT` tables | They refuse the names `NUMERIC(12,2)`, `BOOLEAN` and `TIMESTAMPTZ` |
| Generated checks and triggers | They do nothing for queries, and would break the ORMs that write over HTTP |
| Refuse risky operators in the old inference pass | It skipped what it could not parse, so a gap in its grammar was a silent answer. Billing would have no working form |
| Parse completely, resolve types, lower to SQLite | Chosen. A gap in the grammar is now a syntax error |

## Decimals

Text or scaled integers in the column would be exact at any size, but would change the meaning of every existing row and of every HTTP query. So a column keeps an integer or a real, and a value is refused unless the shortest text of that real is the value itself. Such reals sort like the decimals, so indexes keep working. Intermediate results are exact text with a collation, which gives `ORDER BY`, `GROUP BY`, `DISTINCT` and `max` without further code.

`amount > 10 / 3.0` must not convert the column, or it loses its index. The bound is rounded to the nearest storable value, in the direction that keeps the answer.

SQLite propagates an explicit collation out of function arguments and `CASE` conditions. The text `'1.0'` would then equal `'1.00'`, so text that is computed around a numeric comparison gets `COLLATE BINARY`.

We feared that SQLite and Go might parse one literal to different reals. They agreed on 10,000 random numbers of 15 digits, which is now a test.

## Values from other writers

A timestamp with `T`, or an upper-case UUID, compares wrongly as text. Converting the column in every comparison is exact and gives up every index. Widening each index range to whole days would scan a day of events to find ten. We keep the column bare, and put a guard in `WHERE` that fails on any visited row in another form.

That was not enough. An index search never visits the row that it misses, so a UUID that 0.2.0 had stored and found in upper case would have vanished without an error. A first fix also guarded the first and last row of the table. It still missed a row in the middle, and did nothing for joins, unique keys, views, checks and triggers. [Form indexes](form-indexes.md) replaced it.

The first guard parsed and formatted each timestamp. A scan of 100,000 rows took 83 to 108 ms of CPU time, against 17 to 33 ms without a guard. Checking only the layout gave 31 to 35 ms, against 23 to 26 ms.

## Stored definitions

Checks, triggers and views are stored lowered. For views we first planned to keep the source in a comment and translate it at each use, but `ALTER TABLE ... RENAME` rewrites only the real text. The comment holds the column types instead. A view from elsewhere is expanded into the query and lowered there. A trigger cannot be expanded, so a write that would run SQLite's arithmetic on a typed column is refused.

Constants are folded during translation, so common defaults and checks need no function of ours and work in `sqlite3`.

## Caching

Every statement now depends on the schema, writes included. The probes of 0.2.0 cannot protect a write, so a request carries the schema version and the node refuses an outdated one. That also removed the extra Describe of unnamed writes.

During a long migration the version is never current, and plain retries would starve. After two refusals a request instead starts with statements that compare the definitions that it uses. Requests with an idempotency key keep retrying, because their text must not vary.

pgbench's default mode never repeats a text. Integers in a simple query therefore become parameters, except on a table with a partial or expression index, whose use can depend on the literal.

Node CPU time in µs for each pgbench transaction, on one standalone node. The 2 cores had a load average of 10 to 20, so only large differences mean anything.

| Script | Before | Translation | With integers as parameters |
|---|---|---|---|
| Point read, prepared | 25, 40, 26 | | 37, 28, 26 |
| Point read, simple | 77, 71, 82 | 77, 152, 116 | 23, 27, 25 |
| `tpcb-like`, simple, one client | 1,551, 1,670, 1,780 | 1,680, 2,139, 1,497 | 1,244, 1,699, 1,613 |

The gain comes from SQLite's statement cache, which these queries never hit before.

A prepared update looked 5% to 50% slower in eight of ten pairs of runs, with the old binary always first. With both nodes running and twelve short runs in alternating order, the medians were 100 µs before and 92 µs after. The adapter alone takes 0.5 µs more for a prepared read, and 19 µs instead of about 2.5 µs for a text that it has not seen.

## What the differential test found

The hand-written cases had none of these.

| Difference | Fix |
|---|---|
| SQLite's `substr` of an empty blob is NULL | Our own function |
| `jsonb` treats a scalar as an array of one element in `-> 0` | Copied |
| `sum(a & b) / 7` was fractional for `integer` operands | The width now follows bit operators |
| SQLite cannot parse `TIMESTAMP(3) WITH TIME ZONE` | Stored as `timestamptz(3)` |
| A lowered JSON default of `5` was lowered again at each insert, and refused | Recognized |
| PostgreSQL refuses an unfit constant even if no row matches | Copied |
| The last digits of a floating-point sum differ, because SQLite compensates | Kept at first, and [fixed in 0.4.0](type-differences.md) |

The current counts are in [docs/types.md](../../docs/types.md#verification). The share refused depends on the generator, which sorts `jsonb` far more often than applications do.

## What a second, model-written check found

The script `testdata/billing.sql` has the cases of the first comparison and shapes that the generator lacks. The first cases all agreed or were refused. Most new differences came from the order of evaluation and from untranslated definitions, not from values.

| Difference | Fix |
|---|---|
| `UPDATE m SET n = (SELECT sum(n) FROM m x WHERE x.id <= m.id)` stored 13 for 8, because the subquery saw changed rows. The same through a view or `WITH` | A `FROM` clause of one row, with which SQLite computes all values first |
| A subquery in `RETURNING`, or in the upsert of several rows, can see them too | Refused |
| `n IS NULL = false` was parsed as `n IS (NULL = false)` | Postfix operator |
| An untranslated `CHECK (net + tax > minimum)` accepted 1.10, 2.20 and 3.30. We had tolerated it as an error in the sixteenth digit, but ties are the common case in money | Refused for strict comparisons and negations |
| An untranslated check compared with `'2026-03-01T09:00:00Z'` as text | Refused |
| An untranslated generated `BIGINT` stored `cents * 1.075` as a real, and `cents / 0` as NULL | Refused |
| The search of an untranslated definition stopped at its first ill-typed expression | It continues with a dynamic value |
| A negative `LIMIT` or `OFFSET` | 2201W or 2201X. A constant count is checked during translation |
| An upsert that hits one row twice | 21000, from a `GROUP BY` over the materialized rows. A window function would need no second pass, but would reorder the rows and so their generated keys. The cost was not measured |
| A foreign key action fired an untranslated trigger | The query that loads a table also finds its child tables, and the audit follows the actions |
| An untranslated definition exceeded a length or an integer width; a check rounded 2.01 * 0.5 to 1.00 | Refused. Overflow of 64 bits is not, because that would refuse every counter in a trigger |
