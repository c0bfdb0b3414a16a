# Types, encodings and built-in functions of PostgreSQL databases

Status: current

## Problem

A PostgreSQL database runs on SQLite, which has five storage classes. Each of PostgreSQL's types needs one stored form that can never change, and about a thousand functions need PostgreSQL's exact results. `docs/internals/postgres-encodings.md` has the forms, and `docs/postgres-types.md` the current figures.

Packages: `types` (descriptors, formats, modifiers), `builtin` (the table and the implementations), and below them `numeric`, `datetime`, `jsonb`, `jsonpath`, `textsearch`, `regex` and `template`, which know nothing of OIDs. `scan` tokenizes, classifies and guards.

## The table lists what is not implemented

| Option | Verdict |
|---|---|
| List only the implemented functions | A missing overload would silently resolve to another, such as `round(float8)` for `round(numeric)`, and a missing name would give 42883 instead of 0A000 |
| **Embed every signature of `pg_proc`, `pg_operator` and `pg_cast`** | 172 KB, parsed in 8 ms at first use. `pg_catalog` gets its rows for free. Most of those that are not implemented belong to refused types or to the server's internals |

## Dispatchers instead of names

SQLite allocates each function definition for each connection, and a leader opens many. So nine names serve the whole table, and the first argument is the function's OID. Registering one name for each function was not built or timed.

The price: SQLite permits `DISTINCT` only with one argument, so `pg_aggregate_distinct` drops adjacent duplicates of sorted input. And an aggregate of no rows never learns its OID, so it is NULL. That is right for all but `count`, which is native, and `regr_count`, which is refused.

## Encodings

Every type compares natively under one collation, so `lower` never needs a comparison function for a key.

- `numeric` is sortable ASCII under `RTRIM`. The prototype's two exponent bytes could not hold PostgreSQL's range, and cost every ordinary value. Now the header byte holds 30 exponents.
- Intervals, arrays, records and `jsonb` have equal values with different bytes, and too much insignificant content for trailing spaces. A sortable key followed by the content would double their size. They have Go collations instead, and are therefore texts with arbitrary bytes.
- Arrays store their elements' collation and not their type, so a collation needs no catalog. Polymorphic functions get the types as further arguments.
- The first version had no index in arrays and `jsonb`, so a subscript took time in proportion to the value. An offset for every 32nd child was added before the forms froze.
- A range is an array of five elements, chosen so that the order of arrays is that of ranges, and an `hstore` is a `jsonb` object, whose keys have the same order. A collation for each would have been one more stored name, for the same result. `citext` is SQLite's `NOCASE`, which under the locale C is exact.
- A `jsonpath` is stored as it was written. PostgreSQL's output omits parentheses, as in `(@ + 1).abs()` inside a comparison, so its canonical text cannot be parsed again.
- A `tsvector` starts with the size that PostgreSQL would give it, because PostgreSQL sorts by that.

## Extensions

| Option | Verdict |
|---|---|
| `CREATE EXTENSION` adds types with OIDs of the database | Every stored call and every signature would depend on the database. Not built |
| **Built-in types and functions with fixed OIDs, visible only while the extension exists** | Clients find `hstore` by name, so the OID does not matter to them. `pg_depend` lists the types as members, which keeps `pg_dump` from dumping them |

Stock test suites need them just to start: SQLAlchemy's creates `citext` and `hstore` in its setup.

## Text search

The default parser is an automaton with backtracking, written as a table of about 60 states (`textsearch/token.go`). The English stemmer is our own, from the
published algorithm. Stored columns freeze the stems, so a library whose revision can change was no option. On 219,344 lines (an English word list, this
manual, PostgreSQL's manual of functions, HTML templates, and German, Russian and Japanese messages) `to_tsvector` and `websearch_to_tsquery` gave no
difference; lines with 20 dashes in a row, on which PostgreSQL's own parser of queries fails, were left out for the latter. `to_tsvector` took 0.82 s for them, against 0.32 s, in single runs.

`ts_headline` follows the selection of PostgreSQL's `wparser_def.c`. It gave no difference in 40,000 generated calls, or in 40,000 calls on excerpts of the same
corpus, which took 3.6 s against 2.0 s in a single run.

`ts_rank` differed in long queries with one lexeme both as a word and as a prefix: PostgreSQL keeps whichever its unstable sort puts first. That case is refused.

## Memory

Functions allocate on Go's heap, which the budget did not see. One statement could hold 64 MiB, in several copies, for each of its aggregates and variables.

| Option | Verdict |
|---|---|
| Allocate in SQLite's linear memory | Every function would lose `append`. Not built |
| Charge the result after the call | Too late for `repeat`, and blind to the state of aggregates |
| **A high-water mark for each call, aggregate, cursor and routine frame** | The dispatcher charges four times the arguments above 64 KiB, plus 80 bytes for each element if the function lists them. A function that can grow beyond its arguments charges where it checked the 64 MiB limit. The charge counts toward the connection's limit, and fails like SQLite's own allocations |

With `--memory-mib 1024`, 15 extreme statements, each on a fresh node, peaked at 136 to 639 MB of resident memory, most of it garbage that the collector was free to keep. Eight
aggregates of 60 MB, a sort of 30 million elements and 13 variables of 15 MB now fail with the statement's memory limit. The text of an array, a record or a `jsonb` can be
thousands of times its value, and was charged only once it existed, at up to 128 MiB. Each element now passes `Context.CheckOutput`, which charges the running call, or in the
protocol the row that is being sent. Set-returning functions and the simple expressions of PL/pgSQL still charge their result afterwards.

## Subscripts in loops

Single runs on a busy machine, in ms:

| Work | Before | After | PostgreSQL | Change |
|---|---|---|---|---|
| Overwrite 200,000 elements in PL/pgSQL | 3,249 | 454 | 27 | Replacements of another size wait until the array is read. Assigning an element was refused before `ArrayBuffer`, and "before" is its first version |
| Append 200,000 elements, then read them | Not timed | 524 | 42 | `ArrayBuffer` grows in place, and subscripts run without SQLite |
| `(doc ->> i)::int` for 100,000 elements | 3,941 | 279 | 77 | A cast through text had sent the expression, with the whole document, to SQLite |
| `INSERT ... VALUES (a[i])`, 100,000 times | 2,750 | 362 | 329 | Only the element is bound |
| 200,000 subscripts of an array from a grouped subquery | 4,498 | 135 | 77 | SQLite copies the column of a co-routine for each joined row, but caches that of a materialized table |

A loop that alternately reads an array and gives an element another size still moves the array's tail each time.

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
- PostgreSQL's regression files for 28 types, run from outside the repository with temporary tables made permanent and dates in the ISO style: 5,987 of 6,940 statements gave the same outcome, of which about 1,000 are repeated setup. 583 were refused, and most of the rest follow from a refused definition or write. Of its silent differences, `variance` had rounded its squares to 16,383 places, and a back reference to an empty group in another alternative is now refused.
- 4,000 mutated inputs for each type gave three different dates: a month name in an earlier field had counted for `2/24` under `YMD`. PostgreSQL also checks no
  concatenated time of a timestamp, so `19971217T973716` is valid there, and now here. Other malformed forms that it accepts in part are refused with 0A000. A POSIX zone of 16 hours
  in a `timetz` and a repeated `T` in an ISO interval remain errors here only, so CI runs without `-mutate`.
- Generated paths found one quirk of `jsonpath`: if errors are suppressed, PostgreSQL forgets an error at level 0 of `.**`.
- Fuzzing for 100 s each (317,000 calls of functions, 324,000 bodies of PL/pgSQL, 738,000 inputs of types) found nothing.

## Remaining work, in order

1. Other configurations of text search, and an inverted index for `tsvector`, trigrams and `jsonb`, whose searches scan today.
2. `txid_current` and `inet_client_addr`, which audit triggers call. A statement has neither input.
3. Geometric types, `xml`, `macaddr8`, `ltree`; hypothetical-set aggregates; `pg_input_error_info`, which needs PostgreSQL's exact messages.
4. Batch forms of the hot functions for a vectorized executor, and a merge step for accumulators.
5. `min` and `max` are SQLite's, which return the first of equal values where PostgreSQL returns the last.
6. The parser reserves a token buffer for a third of the text's bytes, even if the text is one long literal.
