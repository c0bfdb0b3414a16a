# Double-quoted names

Status: current

## Problem

SQLite reads a double-quoted name that matches no column as a string. Over HTTP, `DELETE FROM items WHERE "contnet" <> 1` deleted every row and reported success (`TestMisspelledDoubleQuotedNameIsAnError`). The PostgreSQL protocol was already strict. HTTP cannot be, because the examples of rqlite-js send `VALUES("fiona")` and `SET name="justin" WHERE name="fiona"`.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Turn `SQLITE_DBCONFIG_DQS_DML` off | Breaks those clients, the views and triggers of restored databases, and the replay of existing log entries |
| Compile a strict copy of each statement in the engine | Keeps the text unchanged, but compiles twice on the serial writer, and needs a new command version that followers of release 0.1.0 cannot apply during a rolling upgrade |
| Compile a strict copy on the leader before the log | A script can create the table that it then uses, and the schema can change before the entry is applied |
| Be strict in any statement that double-quotes a table name | Refuses `INSERT INTO "foo" VALUES("fiona")`, and misses `SELECT "contnet" FROM items` |
| **Before the log, replace the quotes by backticks wherever the position calls for a name** | Chosen. SQLite never reads backticks as a string, and the engine is unchanged |

The rule needs only tokens, and `docs/sql.md` lists it. A misjudged position cannot create a wrong result: a valid name means the same in both quotes, and a string becomes an error. Doubtful positions are therefore strict: function arguments, `THEN`, and operands of arithmetic and `||`.

SQLite names an expression column after its text, so `max("a")` would have changed its key in associative results. The node that rewrote a request restores such names. Definitions of tables and indexes are not rewritten, because SQLite is strict there and tools parse their stored text.

## Cost

`BenchmarkRequoteNames`, one run on 2 shared cores: 8 ns for a 90-byte query without double quotes, and 1.9 µs for the same query with six quoted names. The serial writer does none of it.

## What stays

- `a = "misspelled"` is still a string. It cannot be told from `name = "fiona"`.
- Existing and restored views and triggers keep their meaning. An expression whose text names a column of a new view or table is not checked ([review](storage-review.md)).
- A write with a rewritten name has another hash than under release 0.1.0. If its first attempt and its retry straddle the upgrade, the retry is refused as a reuse of its key.

## Second look, for 0.4.0

The question was whether the caveat "a misspelled double-quoted name can become text" could go.

- **One gap was a defect.** Only whole requests were requoted. In an interactive transaction over libSQL, `DELETE FROM items WHERE "contnet" <> 1` still deleted every row, which the extended `TestMisspelledDoubleQuotedNameIsAnError` showed. Transactions now follow the same rule.
- **Typed tables are strict in every position**, because the translator resolves each name.
- **`a = "misspelled"` on any other table must stay.** rqlite-js sends `WHERE name="fiona"`, and the manual of 0.3.0 promised that form on HTTP and libSQL. A strict libSQL alone was rejected: the Go driver sends a statement over HTTP or libSQL depending on whether a transaction is open, so `BEGIN` would change its meaning.
