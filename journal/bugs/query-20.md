# query-20

Status: open

- Finder: a model-written review of the known defects.
- Symptom: The smaller listed differences from PostgreSQL.
- Cause: SQLite's storage and syntax.
- Fix: A `DELETE` on a table with its own cascade first counts the selected rows, and reports that number.
- Tests: `TestValuesFollowPostgreSQLOrAreRefused/RowCountOfCascade`.
- Costs: Such a `DELETE` evaluates its condition twice.
- `abs(-0)`: Adding 0.0 in the translation broke dumped views and existing indexes ([sql7-3](sql7-3.md)), and was undone. Now the engine's `abs` drops the sign, on every protocol, and no SQL changes (`TestAbsoluteValueOfAFloat`).
- Open: A second evaluation could count other rows if the statement calls a volatile function or a trigger has `RAISE(IGNORE)`. Those keep SQLite's count (expected failure `TestKnownTranslationBugs/RowCountOfCascade`), and a batch cannot count what an earlier batch has deleted.

| Difference that stays | Reason |
|---|---|
| Byte order, -0 stored as 0, names without case, booleans as integers | They are properties of stored rows, indexes and schemas |
| `x'1F'`, `'$.a'`, `like()` | Dumps and stored definitions use them with SQLite's meaning |
| Milliseconds of `now()` | Stored defaults and triggers read SQLite's clock, which has milliseconds. With a finer `now()`, `created >= now()` would miss the rows of its own transaction |
| `now()` of a transaction that runs as one request | Not attempted. It is one time between `BEGIN` and `COMMIT`; the leader's time at `BEGIN` would take a round trip |
| The reported types of `CURRENT_TIME` and `json_each` | The first needs the new type `timetz`. A refusal in result columns was tried and dropped: it stops queries that work today. The second depends on whether a value is an object or an array, which is unknown when the statement is described. It cannot always be `json`: SQLite gives the element of `["a"]` as `a`, which is invalid JSON |
