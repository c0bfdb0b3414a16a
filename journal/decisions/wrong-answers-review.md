# Review of query semantics and typed tables

Status: review of an earlier release

This review is model-written, by a reviewer who wrote none of the reviewed code.

## Method

The same statements went to standalone nodes of this release and of 0.3.0, and to PostgreSQL 15.

| Check | Result |
|---|---|
| 149 cases: reported ones, and others of their kinds | The reported ones are fixed or refused. Over the PostgreSQL protocol, no silent difference beyond the documented ones |
| 900 generated sorts with `LIMIT` on nullable, indexed columns | All equal to PostgreSQL's |
| 150 cases on a data directory of 0.3.0, over the PostgreSQL protocol and libSQL | Most of the faults below |
| 42 query plans against 0.3.0's | The scans below |
| A backup and a SQL dump through `restore`, and the dump through `quorate sql` | Equal results in about 20 queries and writes |

The wrong guess was that the faults would be in the new name resolution. They were in what the differential test
cannot see: SQLite's idioms, tables of 0.3.0, and plans.

## Fixed

| Fault | Rejected | Choice |
|---|---|---|
| A stored conversion between `timestamptz` and `timestamp` used UTC for a session in another zone | A call that does nothing: 0.3.0 could not run the definition during an upgrade | A comment in the definition |
| The same session could not use a view or trigger with `now()` or a literal, which stored SQL has as text | | The audit ignores text. As in PostgreSQL, a literal has the zone of its creator |
| `LIKE` on text with `COLLATE NOCASE` began to respect case | `ILIKE`, which cannot search that index | SQLite's `LIKE`, with the escape |
| `untyped.id = ?` in a join with a typed table, and `(a, b) > (?, ?)`, scanned for a real, which is every number from JavaScript | | SQLite compares the real itself |
| `SET n = coalesce(n, 0)`, or a `CASE` that yields `n`, rounded a stored 0.125 in `NUMERIC(10,2)` | Checking the result, whose other branches may need rounding | In a write, each stored branch must fit its own type |
| `like('a%', s)` and `json('{a:1}')` were refused | | SQLite's result if only the first argument is a literal pattern, or if the literal is not strict JSON |

The fixes for [`random()` as an integer](query-semantics.md) and for [casts and dates through libSQL](typed-tables.md) are recorded with their designs.

## Open

- The origin of a table of 0.3.0 is [a guess](typed-tables.md#ambiguous-counts-as-typed). One from libSQL with a `DATE` or `NUMERIC` column
  now refuses statements [whose result would change](typed-tables.md#a-wrong-guess-must-not-change-a-result) until it is marked.
- A partial index of 0.3.0 with `LIKE` no longer serves that condition over the PostgreSQL protocol, until it is created again.
- In a definition of 0.3.0, `now()::timestamp` next to only a literal keeps converting in UTC.

## Second review

Another model-written review, by a reviewer who had written none of the code, followed the work on the [listed differences](type-differences.md).

| Check | Result |
|---|---|
| 166 cases on both binaries and PostgreSQL 15, over three protocols, on a data directory of 0.3.0 | The reported cases are fixed or refused. Most of the faults below |
| A dump of 0.3.0 through psql, the documented rebuild, `restore`, `lock_timeout` | After the fixes, equal rows and the documented errors |
| Seeds 70000 to 70299, before the fix of `least` | 110,316 equal, 1,656 refused (1.5%), 3 different. One was `least`. In two, only PostgreSQL evaluates a failing expression that no row needs |
| The driver and ORM tests | Passed |

### `REAL` has double precision again

Single precision removed a difference from PostgreSQL, but a program that follows the manual of 0.3.0 got these results without an error:

| On a new `REAL` column or cast | 0.3.0 | Single precision |
|---|---|---|
| Storing 52.520008123 | Kept | 52.520008 |
| `round(amount::numeric, 2)` for 12345.67 | 12345.67 | 12345.70 |
| `amount >= 19.99` for 19.99, also through HTTP | The row | No row |
| `CAST(1999 AS REAL) / CAST(7 AS REAL)` | 285.57142857142856 | 285.57144 |

The limit of 0.005 on rounding was meant to protect amounts, and did not. An index on `CAST(k AS REAL)` also stopped serving queries.

| Option | Verdict |
|---|---|
| Single precision, with an upgrade step | Lost digits cannot be recovered, and a SQLite dump or an old migration does not read the changelog |
| Refuse every rounding, or the type | Stops both kinds of program |
| Double precision for `REAL`, single for `FLOAT4` | Chosen. It remains a difference: `r = 0.1` selects the row that was stored as 0.1, and in PostgreSQL does not |

### Other faults

| Fault | Rejected | Choice |
|---|---|---|
| The text of a `NUMERIC` without a scale was refused in every subquery and view | | The text carries a flag, and only storing, filtering and grouping refuse it |
| That refusal stopped `number::text LIKE '47%'` on tables of 0.3.0 | Deciding by the value: a stored 50 can have been 50.00 | Existing tables keep the text that 0.3.0 documented. New tables still refuse, even for whole numbers |
| `SET changed = CURRENT_TIMESTAMP` failed on a text column of 0.3.0, while `coalesce(changed, CURRENT_TIMESTAMP)` silently stored text that `datetime()` cannot read | | SQLite's text when it is assigned to, merged with or compared with such a column |
| An upsert updated one row twice if it changed its key through `SET (v, id) = ...` or under `ON CONFLICT (lower(v))`. `SET (id, v) = (excluded.id, ...)` was refused | | Each assigned column is checked against the whole target |
| `least` yielded the last of equal values, so `least(INTERVAL '1 month', INTERVAL '30 days')` gave another date | | Reversed arguments. The generator had `least` only for floats, and now has it for every type |

### Open

- The generator omits `REAL` columns, `NUMERIC` columns without a scale and -0, and trims a `CHAR(n)` result.
- A dump of 0.3.0 that psql loads creates new tables. `FLOAT4` then rounds, and `TEXT DEFAULT CURRENT_TIMESTAMP` gets PostgreSQL's text.
