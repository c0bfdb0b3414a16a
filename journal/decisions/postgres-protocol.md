# PostgreSQL protocol: one request for each transaction

Status: current

## Problem

PostgreSQL runs each Execute message when it arrives. Here a statement that runs before its transaction is complete needs an interactive transaction, which runs twice and can conflict. The freight workload needs one log entry for each transaction, and drivers need exactly PostgreSQL's responses, also after errors.

## Options

1. **Run every Execute in an interactive transaction.** Exact, but it gives up the conflict-free path. It remains as the path for transactions that span round trips, and as the reference in `TestQueueDoesNotChangeResponses`.
2. **Buffer all messages until Sync and interpret them then.** Rejected on paper: the idempotency key and `BEGIN READ ONLY` must be known before the request is sent, so session commands need two passes and two implementations.
3. **Queue only SQL statements, and handle the other messages at once as if those had succeeded.** Chosen. Each queued statement records its offset in the output. If it fails, the later output is dropped and later Parse and Close messages are undone. Settings and portals need no undo because they end with the transaction.

If a later message fails while writes are queued, the client must first receive their results. They run in an interactive transaction that is rolled back. Errors are rare, so that cost does not matter.

Flush demands results, but some drivers send it right before Sync. A Flush therefore looks at the next message, and waits 2 ms if none has arrived.

A suspended portal is a coroutine around `Transaction.Run`, so it holds one row. A million rows of 256 bytes raised the peak memory of three nodes together by 1.5 MiB on the leader and 5.5 MiB through a follower; with a portal, by 1.6 and 4.4 MiB (one run, in that order).

## Cost

`go test -bench . ./internal/protocol/pgwire` measures the adapter alone, without sockets or SQLite, on a row of eight columns. Process CPU time over 500,000 requests with the profiler on, one run on an overloaded 2-core machine:

| Request | CPU | Allocations |
|---|---|---|
| Prepared read, binary | 0.9 µs | 0 |
| Prepared read, text, with Describe | 1.4 µs | 0 |
| Idempotency key and two prepared writes | 1.7 µs | 0 |
| Unnamed read | 2.2 µs | 4 |
| Simple query | 2.7 µs | 5 |

A prepared request takes one read and one write; a test counts them. The design study measured 14 to 39 µs for a TCP echo, so the system calls dominate and the adapter was not tuned further. An idle connection holds 13 KB with its stack; output buffers come from a pool.

## Checks and what they found

The transcripts in `internal/protocol/pgwire/testdata/common` and 3,000 random sessions of 30 steps run against both Quorate and PostgreSQL 18.6 (`QUORATE_TEST_POSTGRES_URL`). They compare message types, tags, rows, column types, SQLSTATEs and transaction status, and now agree.

| Check | Finding |
|---|---|
| Written transcripts | No difference. They covered only the cases that the code was written for |
| Random sessions | An error in a block reverts settings at once, not at `ROLLBACK` |
| Random sessions, 28 of 3,000 | Portals outlive an error in their block: 25P02, not 34000 |
| Random sessions | PostgreSQL warns about `SET LOCAL` outside a block. Not copied, and removed from the generator: in a pipeline it is a valid way to set the key |
| The chapter "Message Flow" of PostgreSQL 15 | `in_hot_standby` must be reported when it changes. Fixed |
| The same | It says that closing a statement closes its portals. The server does not, and we follow the server |
| The same | PostgreSQL checks the syntax of a whole simple query first. Not copied; docs/postgres.md states the difference |
| Real cluster | The node took an error from the adapter's ResultWriter for its own failure, so a closed portal became 57P03. The node in the unit tests passed errors through. The adapter's errors now carry a class |
| Real cluster | lib/pq 1.12 does not read `host:port` lists in a URL |
| Model-written review | Roles were checked at Execute only, and a client can delay its Sync. They are now also checked when the queue runs, at Describe and at commit |
| psql 18 | `\d NAME` always asks for foreign keys, which psql 15 does not. Translated |
| Fuzzing, 15 s for each of five targets | No failure in 142,000 message streams and 508,000 startup messages (both without coverage guidance), 76,000 statements, 56,000 values and 234,000 scripts |

An early version of the driver test let fast clients run without limit while it waited for slow ones, and timed out at a load average above 30. The likely cause is JDBC's start, which later took 25 s under less load, but that was not proven. With fixed counts it passed, also at 82 iterations for each client.

## A code for "committed, but no results"

`INSERT ... RETURNING` can commit and then yield a value that does not fit its column. 42804 would tell the client that nothing happened, and 40003 would make it retry into the same error. No PostgreSQL code means "committed", so we use QC000. The adapter reads the remaining outcomes first, because a later statement may have rolled everything back.

## SAVEPOINT must not report a lost transaction

The failover test failed once in four runs with psycopg's `OutOfOrderTransactionNesting`. The leader had been killed between two statements, so the next one got 40001, and it happened to be `SAVEPOINT`. psycopg 3.1.7 increments its count of open blocks before it sends `SAVEPOINT`, and does not decrement it if that fails. The enclosing block then finds the wrong count and raises a programming error in place of the retryable one. PostgreSQL has no serialization failure at `SAVEPOINT`, so its users do not meet this.

Catching the exception in the test would have left every application with it. Instead `SAVEPOINT` is acknowledged locally and sent with the next statement, which gets the 40001. `TestLostTransactionIsReportedAfterSavepoint` failed before that change without needing a race.

## A trigger that psql has split

psql sends `CREATE TRIGGER ... BEGIN INSERT ...;`, then `DELETE FROM cache;`, then `END;`. The first part failed and the second ran. We considered joining the parts, and rejected it without building it: each part needs an answer, and if `END` never comes, a real `DELETE` has been acknowledged and dropped. So after an incomplete trigger the connection refuses data statements up to and including `END`, which would otherwise commit. Any other statement ends that state.
