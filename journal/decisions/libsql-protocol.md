# libSQL's protocol

Status: current

## Problem

No ORM completed its tutorial on 0.2.0: over the PostgreSQL protocol they generate PostgreSQL's SQL and read its catalog. Most have a libSQL driver, which generates SQLite's dialect and speaks Hrana. Hrana models a SQLite connection (a stream). Quorate has no connections, only requests and optimistic transactions, so the work was to decide which state of a connection to imitate.

## Where a stream lives

| Option | Result |
|---|---|
| Return `base_url`, as the specification suggests | Rejected. A client behind a load balancer often cannot reach the node |
| Proxy the HTTP request to the owner | Rejected. Each node would have to trust the client-facing certificates of the others, and an address does not name an incarnation |
| Keep every stream on the leader | Rejected. Decoding and encoding would move to the busiest node |
| Put the incarnation in the baton and relay over the peer transport | Chosen. The transport already refuses any other process at that address. The response is buffered, hence its 64 MiB limit |

Reading the clients showed a second problem: `@libsql/hrana-client` closes a stream for good after one refused request, and Knex keeps one stream in its pool indefinitely. If every stream expired, a minute without traffic would break the application. A stream without a transaction or stored SQL therefore keeps nothing on a node: its baton is its state. Such a baton can be replayed, which gains nothing. Only batons that lead to resources are secret, single-use and expiring.

A cursor must send its baton first, before it is known whether the batch leaves a transaction open. The first 256 KiB are buffered anyway, so the choice is made at the end unless the result is larger.

## State of a connection

Each of these would have been a silent wrong result in a plain mapping of statements to requests:

| Client sends | Plain mapping | Now |
|---|---|---|
| `INSERT`, then `SELECT last_insert_rowid()` or an insert that uses it | 0 | The call is replaced with the stream's value until the transaction has its own. That stored wrong keys, and [state replaced it](session-counters.md) |
| `INSERT` in a transaction; Kysely and Knex read the rowid of the result | 0, because the commit did not validate it | The transaction reports it and the commit validates it. Before rowids were reserved, the adapter ran `SELECT last_insert_rowid()` for that purpose |
| `SAVEPOINT` outside a transaction | Succeeds, and the next statements commit one by one | Opens a transaction |
| A pipeline whose `BEGIN` fails, for example without a leader | The rest commits one by one | The rest fails up to its `COMMIT` |
| More statements after a conflict | SQLite would be in autocommit mode | They fail until `ROLLBACK` |
| Prisma's rebuild script: `foreign_keys=OFF`, no `BEGIN` | `DROP TABLE` fails and leaves the copy behind | One transaction |

`client.batch()` is `BEGIN`, a chain of conditional steps, `COMMIT` and a conditional `ROLLBACK`. As an interactive transaction it would run twice and could conflict, which its callers never handle. The adapter recognizes exactly that shape and sends one atomic request.

## What running the libraries found

`@libsql/client`, Kysely, Knex and goose passed on the first run. Drizzle failed at its first statement: its migrator creates `__drizzle_migrations (id SERIAL PRIMARY KEY, ...)`, and Quorate refuses `SERIAL` because it stores NULL. An earlier trial against a mock over plain SQLite could not show this. That table is now exempt. The GORM failure was a wrong guess in the test: `AutoMigrate` never adds `NOT NULL` to an existing column.

From the clients' source: `libsql-client-go` decodes a padded base64 blob as NULL, and the JavaScript client reads an error body only if the content type is exactly `application/json`.

`code` holds the primary name (`SQLITE_CONSTRAINT`), because `@libsql/client` has a separate property for the extended one. It drops every other field of an error, so Prisma cannot map a unique violation to P2002 over HTTP whatever the server sends.

## Cost

The decoder uses the `jx` library; the encoder shares the string and number routines of the HTTP API. `BenchmarkPointRequests` in `test/orms` alternates both protocols on one standalone node with 64 connections and reads the node's CPU time. Three runs of 76,800 requests each, on 2 shared and overloaded cores, before writes were executed only on the leader:

| | HTTP API, µs | libSQL, µs | Ratio |
|---|---|---|---|
| Read of 8 columns | 21.5, 21.0, 22.8 | 24.5, 23.7, 24.9 | 1.14, 1.13, 1.09 |
| Update of one row | 58.3, 59.6, 74.6 | 65.2, 63.5, 87.8 | 1.12, 1.07, 1.18 |

One later run, with page replication and statement statistics and on a busier machine, gave 1.15 for reads (54.9 and 63.1 µs) and 1.01 for writes (102.9 and 104.3 µs).

The target was 1.25, so no handwritten decoder was tried. `libsql-client-go` closes its stream with a second HTTP request whenever `database/sql` reuses a connection; that request is not in these figures.
