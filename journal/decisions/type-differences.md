# The listed differences of types

Status: current

## Problem

Release 0.3.0 listed six differences of types from PostgreSQL, and the [first work on query semantics](query-semantics.md) kept them as harmless or unavoidable. Nobody had tested that: the generator had no `REAL` or `CHAR(n)`, and compared only 12 digits of a sum. We wrote `testdata/numbers.sql` to ask, for each, whether both systems accept a statement and then store or select something else. Its first 93 lines gave 63 failures against PostgreSQL 15 before the changes below; some only follow from an earlier line.

| Difference | Example | PostgreSQL | Before | Outcome |
|---|---|---|---|---|
| `REAL` | `r + f = p` for 0.1, 0.2 and 0.3 | True | False | Fixed for `FLOAT4` |
| Floating-point sum | `sum(d) = 0.6` for 0.1, 0.2 and 0.3 | False | True | Fixed |
| `CHAR(n)` | `coalesce(c, e) = 'ab '` | True | False | Fixed |
| `NUMERIC` without a scale | `DELETE ... WHERE n::text = '1.5'` for 1.50 | Kept | Deleted | Refused |
| `INTEGER` | `1 << 32` | 1 | 4294967296 | Refused |
| Booleans | None found | | | Kept |

We had expected `INTEGER` and `NUMERIC` to be harmless, and `CHAR(n)` to be fixed already. All three guesses were wrong.

## `REAL`

The design below is commit 641b2dd. It now applies only to the names `FLOAT4` and `FLOAT(1)` to `FLOAT(24)`: [the second review](wrong-answers-review.md#second-review) gave `REAL` double precision again, and narrowed the refusal of a `NUMERIC`'s text.

The two requirements conflict. The manual of 0.3.0 promises double precision, and a PostgreSQL program expects single.

| Option | Verdict |
|---|---|
| Keep double precision | Selects other rows than PostgreSQL |
| Refuse the type | Breaks both kinds of program |
| Refuse every value that loses a digit | `SET r = r * 1.1` would nearly always fail |
| Store the exact single-precision number | libSQL, HTTP and backups would show 19.99 as 19.989999771118164 |
| Store the digits that PostgreSQL prints | Chosen. They sort correctly, and an operation widens them first |

This breaks programs of 0.3.0 that create a `REAL` column from now on, so it has an upgrade step, and three limits on the damage:

- Only a column with the comment `quorate_float4` has single precision. Stored tables, views and triggers keep their values and meaning.
- Rounding by more than 0.005 fails. That protects amounts, counts, Julian days and Unix times, and `CAST(cents AS REAL) / 100` either has its former result or fails. A coordinate still loses digits silently, as in PostgreSQL.
- A copy from a column with double precision is lossless or fails, so a table rebuild cannot round.

Our first version made `old = CAST($1 AS REAL)` false for an existing column that holds 0.1, where both PostgreSQL and 0.3.0 say true. A cast now keeps its digits next to such a column, and next to a value without a type, for which 0.3.0's own hint recommends it.

Widening the column in `r > 0.1` would exclude its index. The other side is converted instead: to the stored form if it is exactly a single-precision number, and otherwise to the adjacent double, which no row can equal.

We assumed that Go and PostgreSQL print the same shortest digits of a double. PostgreSQL never prints a decimal that is halfway between two floats, so it has 3.6781416164150477e+17 where Go has 3.678141616415048e+17. A test with 5,000 random floats found that.

## Sums

SQLite compensates for rounding, and PostgreSQL does not. Quorate now adds as PostgreSQL does, and adds a moving window's frame again after each removal. Seeds 2071, 2489 and 2631 of the former generator passed after that change.

A sum without `ORDER BY` still depends on the order of the rows, in PostgreSQL too, where an `UPDATE` moves a row. So the generator orders such sums, and the test compares all digits.

A new aggregate would fail on a leader of 0.3.0 during a rolling upgrade. So every new operation is a type name in `pg_fit`, which 0.3.0 takes for the result type, and a tagged argument selects floating point in `pg_numeric_sum`. The released binary ran these calls, and gave unrounded values and a decimal sum.

The tag costs a second call for each row. Best of nine scans of 100,000 rows, on two heavily shared cores:

| Expression | ms |
|---|---|
| `total(d)`, SQLite's own sum | 21 |
| `sum(d)` | 95 |
| `sum(r)` | 133 |
| `sum` of a `NUMERIC(12,2)`, unchanged | 93 |
| `max(d + d)`, unchanged | 49 |
| `max(r + r)` | 204 |

The freight schema has only integers and `TEXT`, and none of this applies to it.

## `CHAR(n)`

The first fix relied on `COLLATE RTRIM`. SQLite drops a column's collation in every function, `CASE` and scalar subquery, and prefers that of the left column, so 17 of our 18 probes failed. The type now follows expressions and views, and each comparison trims the other side itself. The first typed operand decides between `CHAR`, `VARCHAR` and `text`, starting with the `ELSE` of a `CASE`.

## Generated statements

The generator now has `real` and `CHAR(n)` columns, text with trailing spaces, ordered and moving sums, and shifts. A `NUMERIC` column without a scale is only in the script. Seeds 30000 to 30999 found three faults in these changes:

- `abs` of a `real` kept the sign of -0.
- A view from libSQL or HTTP ignored casts to `FLOAT4` and `CHAR(n)`. It now follows them if its table was created with a marker, and so after 0.3.0.
- After a halfway decimal, the search for digits restarted at seven, which gave another float for 1004359168. The 5,000 random floats had missed that.

After the fixes these seeds gave 287,145 equal results, 3,776 refusals (1.3%) and no difference.

## What stays, and why

| Difference | Why it changes no stored value or selected row, or must not change |
|---|---|
| `INTEGER` accepts 64 bits | Except for the shifts, PostgreSQL gives 22003 wherever 32 bits do not suffice, so it has no other result. Programs of 0.3.0 store Unix milliseconds there |
| `INTEGER` is reported as `bigint` | The server's values are right. A JavaScript program can store a wrong one after concatenating, but `int4` cannot carry the stored values above 2^31. [The other options](client-caveats.md) are worse |
| `NUMERIC` without a scale is read as 1.5 | The number is equal. Storing text instead would need our collation in every index, which `sqlite3` lacks, and refusing 1.50 would refuse most prices. The refusal of its text also hits values that never had a zero, because the stored number does not tell |
| A quotient of such a column can have fewer digits | PostgreSQL gives at least 16 significant digits, or the operand's scale if that is more. A column holds 15, so only a comparison beyond the sixteenth digit can tell. Refusing that would refuse every division |
| `CHAR(n)` is read without padding | It compares equal when it is sent back, and programs of 0.3.0 compare it unpadded |
| An existing `CHAR(n)` column is a `VARCHAR(n)` | Its unique index can hold both `'a'` and `'a '` |
| Booleans mix with 0 and 1 | PostgreSQL has no implicit cast and no operator between them, so it refuses every such statement. The explicit casts agree, and 2 is refused. SQLite's ORMs write `flag = 1` |
| `abs` of a double precision -0 is -0 | It equals 0, and only its text differs. Other SQL for `abs` would not match the indexes of 0.3.0 |
