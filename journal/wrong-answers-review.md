# Review of query semantics and typed tables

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
- Definitions of 0.3.0 have no time zone comment, and can keep converting in UTC.

## Second review
