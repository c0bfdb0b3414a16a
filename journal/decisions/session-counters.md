# Counters as state, and one analysis for each statement

Status: current

## Problem

The engine's connections are shared, so `last_insert_rowid()` was 0 in a client's next request. The libSQL adapter replaced the call in the text with the stream's value until it guessed that the transaction had its own. A script then attached a row to the previous parent and stored a constant in a trigger, and an insert into a `WITHOUT ROWID` table made the value 0.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Substitute more carefully | Text cannot tell whether an insert set a rowid, and cannot reach a default or a view |
| Replace the SQL function by one that falls back to the session's value at 0 | Wrong after the rowid 0, and `changes()` is often 0 |
| **Send both counters with the statement, and set them on the connection** | SQLite decides everything |

The counters are left out of the hash under an idempotency key, or a retry on another pooled connection would count as another request. For the same reason a transaction's hash includes a reported rowid only if its statement generated one.

| Client | Value in the next request |
|---|---|
| libSQL | The stream's |
| PostgreSQL | The connection's. After an interactive transaction the call fails, because that transaction does not report its rowids, which lets its commit choose others |
| HTTP | The call fails. A proxy shares connections among clients, so there is no session |

A leader of 0.3.0 cannot take the counters. A statement that needs them is then refused as unavailable, which was tried on a mixed cluster of three.

## The analysis

`access`, the router and the writer each scanned the text at every execution, for schema changes, double quotes, integrity checks and `VACUUM`. `syntax.Analyze` now answers all of these, and `query.Statement` carries the result. A PostgreSQL plan holds it. HTTP, libSQL and forwarded statements find it in a direct-mapped cache, which admits a text when it recurs. The analysis is not sent to the leader: a lookup there is cheap, and it needs no wire format.

`BenchmarkAnalyze`, three runs on two busy cores, with an ORM's query that has six quoted names: 43 to 79 ns cached, and 6.4 to 6.8 µs otherwise. Requoting a similar query alone took 5.2 to 6.6 µs in the same run, and used to happen at every execution.

The two parsers of transaction control stay: their grammars share only the first keyword.

## ALTER COLUMN

drizzle-kit generates libSQL's `ALTER COLUMN ... TO`, which edits the stored definition and checks no row. Copying that would change values: a row that is older than its column reads the default from the schema. A rebuild would have to suspend foreign keys inside a transaction. So the definition is edited in place, the rows are rewritten first if the default changes, and `integrity_check` and `foreign_key_check` on the table decide whether the edit stays.
