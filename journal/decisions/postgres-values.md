# Types, encodings and built-in functions of PostgreSQL databases

Status: current

## Problem

A PostgreSQL database runs on SQLite, which has five storage classes. Each of PostgreSQL's types needs one stored form that can never change, and about a thousand functions need PostgreSQL's exact results. `docs/internals/postgres-encodings.md` has the forms, and `docs/postgres-types.md` the current figures.

Packages: `types` (descriptors, formats, modifiers), `builtin` (the table and the implementations), and below them `numeric`, `datetime`, `jsonb`, `regex` and `template`, which know nothing of OIDs. `scan` tokenizes, classifies and guards.

## The table lists what is not implemented

| Option | Verdict |
|---|---|
| List only the implemented functions | A missing overload would silently resolve to another, such as `round(float8)` for `round(numeric)`, and a missing name would give 42883 instead of 0A000 |
| **Embed every signature of `pg_proc`, `pg_operator` and `pg_cast`** | 172 KB, parsed in 8 ms at first use. `pg_catalog` gets its rows for free. About 1,150 of 2,869 functions and 477 of 799 operators are implemented; most of the rest belong to refused types |

## Dispatchers instead of names

SQLite allocates each function definition for each connection, and a leader opens many. So nine names serve the whole table, and the first argument is the function's OID. Registering one name for each function was not built or timed.

The price: SQLite permits `DISTINCT` only with one argument, so `pg_aggregate_distinct` drops adjacent duplicates of sorted input. And an aggregate of no rows never learns its OID, so it is NULL. That is right for all but `count`, which is native, and `regr_count`, which is refused.

## Encodings

Every type compares natively under one collation, so `lower` never needs a comparison function for a key.

- `numeric` is sortable ASCII under `RTRIM`. The prototype's two exponent bytes could not hold PostgreSQL's range, and cost every ordinary value. Now the header byte holds 30 exponents.
- Intervals, arrays, records and `jsonb` have equal values with different bytes, and too much insignificant content for trailing spaces. A sortable key followed by the content would double their size. They have Go collations instead, and are therefore texts with arbitrary bytes.
- Arrays store their elements' collation and not their type, so a collation needs no catalog. Polymorphic functions get the types as further arguments.
- The first version had no index in arrays and `jsonb`, so a subscript took time in proportion to the value. An offset for every 32nd child was added before the forms froze. A value that comes from a subquery is still copied by SQLite for each row: 200,000 subscripts of an array of 200,000 take 4.3 s.

## Speed

Times are ns a row on a cached table of 500,000, on a shared machine whose load changed between runs, so the ratio to PostgreSQL in the same run is the figure to read.

| Step | `sum(amount * rate)` | `sum(round(amount / 3, 2))` | `sum(f * 2)` | `to_char` of a number |
|---|---|---|---|---|
| 64-bit coefficient, else `math/big` | 1,803 (7.4) | 2,187 (7.7) | 521 (3.1) | 2,901 (9.5) |
| 128-bit coefficient; results in the register's own buffer; templates parsed once | 582 (2.9) | 664 (2.4) | 481 (3.7) | 471 (1.8) |
| `query.Value` of four words instead of five | 562 (2.1) | 695 (2.5) | 305 (1.7) | 656 (1.8) |

The three changes of the second row were not timed apart, although each column depends mostly on one of them.

Wrong guesses:

- That 18 digits cover invoices. Every division yields 16 to 20 places, so any stored quotient leaves 64 bits.
- That the cost of a call was SQLite's. The profile had it in trivial accessors: Go keeps a struct of five words in memory, and each copy stalled on the one-byte store of its kind. Setters that write in place helped only the arguments, and were removed.
- That formats can go through the arithmetic type. 100,000 copies of `1e131071` in one JSON text took 452 s, because each became a binary integer. Formats now convert digits directly: 0.8 s to the refusal.

What stands in the way of parity for `numeric`: each operator decodes and encodes decimal text, at about 100 ns. An executor that keeps `numeric.Number` between operators would avoid that.

## Regular expressions

Go's engine with leftmost-longest matching gives PostgreSQL's extent, but not always its groups. 50,000 random calls showed 9 differences, from repeated groups and from mixed greediness. Those uses are now refused, by the shape of the pattern or because a run with reversed alternatives disagrees. About a fifth of the random patterns are refused for their groups, and a test for a match almost never. With the final rules, 16,000 random calls showed no difference. A port of PostgreSQL's rules would remove the refusals.

Lookaround and back references use a small backtracker over `regexp/syntax`. A library with a wall-clock timeout would let a statement succeed at first and fail when it is repeated, so the limit counts steps.

## What the comparisons found

- The function test (sampled arguments for every signature) found 20 differences in its first 52,000 calls, all at the ends of ranges.
- The script harness found, with its first statement, that the parse tree aliased the connection's read buffer.
- 2,500 seeds of generated statements (about 360,000 statements) gave no wrong row. The differences were PostgreSQL's: its planner reports the modifier of a folded `CASE` or of the only arm of a `UNION ALL` that can have rows, a slice keeps the flag for NULL, and 18.6 ignores a `HAVING` over `ROLLUP` after it eliminates a self-join. The harness now excludes these. About 0.1% of the statements are refused, and 0.01% raise a data exception on one side only, or another one.
- 250 seeds of generated schema changes gave 4 differences. Two foreign keys on one column apply their actions in the reverse of PostgreSQL's order (seeds 111 and 232). `USING INDEX` accepts an index that repeats a column (245). `LIKE` names a copied key after the column's current name, where PostgreSQL keeps that in the index (119).
- PostgreSQL's regression files for 28 types, run from outside the repository with temporary tables made permanent and dates in the ISO style: 5,987 of 6,940 statements gave the same outcome, of which about 1,000 are repeated setup. 583 were refused, and most of the rest follow from a refused definition or write. Known silent differences there: `variance` of numbers with over 8,000 places, a back reference to an empty group in another alternative, and `AT LOCAL` in a printed view.
- `-mutate` changes one character in half of the function test's arguments. It still finds malformed dates and zones that only one side accepts, so CI runs without it.

## Remaining work, in order

1. Charge the memory of functions and aggregates to the budget for requests. A result is refused at 64 MiB, but the process can grow by 400 to 900 MB of garbage first.
2. `jsonpath`, ranges, `tsvector`, `macaddr` and `money`. Each needs a stored form first.
3. `in_range`, for `RANGE` offsets; assignment to slices and to `jsonb` subscripts; casts from integers to `bit`; `substring ... SIMILAR`; the refused template patterns; `pg_input_error_info`.
4. Batch forms of the hot functions for a vectorized executor, and a merge step for accumulators.
5. `min` and `max` are SQLite's, which return the first of equal values where PostgreSQL returns the last.
6. The parser reserves a token buffer for a third of the text's bytes, even if the text is one long literal.
