# User test

Status: review of an earlier release

A model-written test report. The test used only the README and `docs/`, on a clone of 81b1445. The
fixes followed, and the billing run was repeated with them.

## What worked

| Task | Result |
|---|---|
| `quorate demo` | PASS: 36,017 answers checked |
| Migration from a file and from a `.dump`: triggers, a view, foreign keys, `AUTOINCREMENT`, text keys, generated columns, FTS5, R-Tree, a 5 MB row | The same counts, sums and sample rows from both. A dump has no `user_version` |
| Billing with psycopg: four connections, interactive transactions with idempotency keys, during a table rebuild, a wipe of each of five nodes and a removal | After the fixes: 485 acknowledged, each stored once; balances equal invoices; the slowest took 109 ms with its retries. The first run's final check hit fault 7; its ledger balanced |
| Wipe, then wait for `/readyz` | 1 to 2 s for each node, with a 5 MB database |
| Remove, readmit, replace, resize, transfer and backup under load | `verify` passed, and so did the backup's `integrity_check` |
| Recovery up to one serving survivor; TLS, users and roles on one node | As documented |
| Bad flags, files, SQL and JSON, and a 65 MiB parameter | Clear errors, except as listed below |

Not tried: the Debian package, Docker, Kubernetes, the console, the simulator, and the commands in
the benchmarking and fault testing pages. HTTP got single requests, not a concurrent load.

## Fixed

Each fix to the code has a test.

| | Fault | Now |
|---|---|---|
| 1 | `sqlite3 typo.db .dump`, piped to `restore --overwrite`, erased the database and succeeded | A script that creates no table is refused. So is a directory, which gave "outcome unknown" |
| 2 | `WHERE "stauts" <> 'active'` matched every row | Over the PostgreSQL protocol, double quotes always make a name |
| 3 | `CAST('2030-01-01' AS date)` was 2030, so `due > CAST(...)` matched every row | Refused, with the other type names that silently mean a number |
| 4 | `id SERIAL PRIMARY KEY` stored NULL in every row | Refused |
| 5 | Over HTTP, `SAVEPOINT`, `DELETE`, `ROLLBACK TO` kept the deletion, and `?transacton` committed half a request | The first is atomic, and the second is refused |
| 6 | The decimal 12345678901234567.89 was rounded. A date differed from its midnight. A timestamp made a `DATE` value unreadable. A UUID in text format became a real | Converted if nothing is lost, otherwise refused |
| 7 | A driver with five hosts connected to a removed node, where every statement failed | That node refuses and closes connections |
| 8 | The Go client stored times with `T` and an offset, which compare wrongly with `CURRENT_TIMESTAMP` | It stores the same form, in UTC |
| 9 | `quorate sql` stopped at line 1 of SQLite's documented table rebuild | It repeats `PRAGMA foreign_keys = OFF` in each transaction |
| 10 | The README named 127.0.0.11, but `quorate dev` listens on 127.0.0.1. Two pages disagreed about `-wal` files | Corrected |
| 11 | One parameter for both a `DATE` and a `TIMESTAMP` column kept one form, so one comparison could be wrong at midnight | A date or midnight value gives 42804. Other times of day compare correctly with both |

For fault 2, SQLite's own setting was rejected without a trial, because it also applies to the views
and triggers of a restored database. The server rewrites the quotes to backticks instead. They show
in the default name of a result expression.

## Left

Found by the test:

- `member remove` and `readmit` succeed for a misspelled node ID. `promotion.md`
  describes the later change.
- SQLite's semantics remain: `BIGINT PRIMARY KEY` accepts NULL, `1/0` is NULL, a `JSON` column rounds
  a bare long number, and over HTTP a misspelled double-quoted name is a string. Refusing these
  would break schemas and statements that are valid in SQLite and rqlite. `double-quotes.md`
  describes the later fix of the last.

Caveats in the docs that permit a wrong result, a loss or a leak under default settings:

| Caveat | Why it remains |
|---|---|
| An evicted idempotency key runs again, after as little as 2 minutes | The table of keys is bounded, and a key carries no age. Later fixed for marked retries (`idempotency.md`) |
| gorqlite and rqlite-js can run a write twice, and round large integers | The behavior is in those clients |
| Fractions in `NUMERIC` columns use floating-point arithmetic | SQLite has no decimal type |
| Client-side parameters (psycopg2) write PostgreSQL's literals | The server cannot tell them from text |
| A streamed result can end in an error after its rows | The status line has been sent |
| A CSV import keeps earlier batches after a constraint fails | The error gives their row count |
| Undetected rollback of a majority, all nodes empty at once, snapshots with memory | No node has evidence of them |
| The shell saves statements in `~/.quorate_history`; backups are not encrypted | As with `psql` and `sqlite3` |

## Second test

A model-written test of 08c2463, after the HTTP connection loop was rewritten. The machine had two
overloaded cores, so the test says nothing about speed.

| Task | Result |
|---|---|
| `dev`, `demo`, client commands, and each kind of benchmark, the fault harness and the simulator at small sizes | As documented |
| HTTP from curl, Python and Go, on a leader and through a follower with TLS: pipelining, HEAD, chunked and 5 MB bodies, a slow reader, a million rows, backup and restore, malformed input | Correct, except as listed below. An abandoned query stopped within 2.2 s |
| 120 writes that alternate two roles, no password and a wrong password on three connections | Only the writer's 30 were stored |
| A schema in the style of an ORM: quoted names, triggers, views, `ALTER TABLE` | After fix 12, the same rows as `sqlite3` |
| Billing with psycopg and HTTP writers, while each of three nodes was wiped after SIGTERM and again after SIGKILL | All 4,520 acknowledged rows were stored, and no refused one. Balances equal invoices. Each node was ready within 2 s |

| | Fault | Now |
|---|---|---|
| 12 | A view with `OVER "w"` failed with `no such window`. SQLite compares window names with their quotes, and only the definition was rewritten to backticks | Window names keep their quotes |
| 13 | An HTTP/1.0 client got a large result in chunks | The body ends with the connection |
| 14 | A 200 MB request got `100 Continue` instead of 413 | For a large body, it follows the checks of route, role and size |
| 15 | A header with LF line ends got no answer | 400 at once |
| 16 | `psql -f` splits a trigger at its semicolons and runs the rest of the body. The Go client's instructions lacked `go mod tidy` | The docs give `\;` and the missing step |

Left: a backup of unknown length is still chunked for HTTP/1.0, because a body that ends with the
connection would hide a failure. Over the PostgreSQL protocol, the default name of a result expression
still shows backticks.

Not tried: packaging, the `go test` commands, the interactive shell, `member replace` and `recover --data-dir`.

## Release 0.3.0

A second model-written test, of 058fb60, from the README, `docs/` and `--help`; the backup page did not exist yet.
It used three nodes with 3.5 MB of data on two overloaded cores, so it says nothing about speed or scale.

| Task | Result |
|---|---|
| One new node beside two of 0.2.0 | It exited with the right instruction, and 0.2.0 started again on its disk |
| Upgrade with typed tables written by psql and HTTP, two users and three idempotency keys | Equal replicas, and users kept. No key ran twice; see fault 5 |
| Drizzle with three workers that read a balance and write it back, during all of the next two rows | 314 acknowledged transactions, each stored once, and no other stored. Balances equal the ledger. 11 failed while their only node was being wiped |
| Two index builds, `ADD COLUMN`, a batched backfill, a rebuild and `VACUUM` | All 20,001 rows and their sum kept, and the 2,000 rows that refer to them. 1,921 pages became 420 |
| A wipe of each node's disk and runtime directory, two after SIGTERM and one after SIGKILL | Each was ready within 4 s, and `verify` passed |
| A delete of 18,101 rows, then `restore --time` from a `file://` archive | The same count and sum in the file, and the same count in the cluster. Times and indexes outside the archive were refused |
| Loss of all disks and runtime directories | The archive prevented an empty cluster, and the commands in `status` restored the data |

| | Fault | Now |
|---|---|---|
| 1 | A batched `DELETE FROM e WHERE id IN (SELECT id FROM e ORDER BY id LIMIT 5000)` deleted all 20,000 rows and succeeded. The manual said only that a subquery runs again in each batch | A batched statement that reads a table that it changes is refused |
| 2 | No tool ran the documented rebuild: psql split its triggers, and `quorate sql` has no `SET`. The hint said to create the triggers with `quorate sql`, after which updates of the table over the PostgreSQL protocol failed, because those triggers multiply a `NUMERIC` with SQLite's typing | The steps are written for psql, and the hint no longer names the shell. The test of that section had used neither tool, and a `REAL` column |
| 3 | The rebuild's swap fails on a view, and drops the table's own triggers | The page says what to create again |
| 4 | With `PGTZ=Asia/Seoul`, `'2026-03-01 09:00'::timestamptz` silently meant 09:00 UTC | The connection is refused. JDBC's zone is still ignored |
| 5 | Over the PostgreSQL protocol, an identical retry got "already used by a different request" after the upgrade, and after `ADD COLUMN` with `RETURNING *`. The error table implied that nothing had run | The hash covers the client's text and the decoded parameters, as in 0.2.0. The raw Bind message would also survive a change of a parameter's type, but would match no stored hash. A replayed `RETURNING *` keeps its first column names |
| 6 | The hinted conversion of a UUID key failed on its foreign keys, in either order | The page names `defer_foreign_keys` |
| 7 | After the loss of every disk, the runbook restored the data before the users, so a loopback cluster served it without a password | Users come first |

The first fix for fault 1 compared the sources with the target table alone. A `LIMIT` subquery on a child table
with `ON DELETE CASCADE` has the same effect, so the changed tables now come from `EXPLAIN`, which includes the
programs of triggers and foreign keys. The rule also refuses harmless self-joins, such as one that reads only
columns that the statement leaves alone. Running each subquery once would accept them, but its result would
have to survive a leader change.

These caveats still describe a silent wrong result under default settings:

| Caveat | Why it remains |
|---|---|
| Outside the PostgreSQL protocol, `DELETE ... WHERE code <> "misspelled"` deletes every row | rqlite's clients [write strings that way](double-quotes.md) |
| Over the PostgreSQL protocol, `LIKE` ignores case and NULL sorts first | The dialect is SQLite's |
| `BEGIN; UPDATE ...; COMMIT; SELEC 1` in one simple query commits; PostgreSQL runs none of it | The client does receive the `COMMIT` tag before the error |
| gorqlite, rqlite-js and pyrqlite can run a write twice | They resend without a key |
