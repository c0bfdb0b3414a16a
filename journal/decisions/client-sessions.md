# One client session for all protocols, and what runs on the client's node

Status: current

## Problem

A review of 0.5.0 traced 52 of 366 bugs to rules that each protocol had written for itself. There were six savepoint
stacks, and `pgwire` and `hrana` each had their own counters, key checks and abort rules. PostgreSQL databases would have
added a third set: settings that travel, prepared statements, cursors, `COPY` and read committed.

With its writes as interactive transactions, the main job had a p99 of 36 / 172 ms.

## Decisions

**`clientsession.Session` holds the state, and the adapters keep their pipelining.** `pgwire`'s queue answers later messages
as if the queued statements had succeeded, and undoes that output after a failure. That is inseparable from its buffer, so it
stays in the adapter, and the session offers `StartRequest`, `AddToRequest` and `RecordOutcome`. The policy has two flags.
`hrana` keeps what only its clients need: the ROLLBACK after a failed COMMIT, and statements behind a failed BEGIN.

The shell is a client of the HTTP API and has no `service.Database`, so it cannot own a session. It shares the table of scoped
PRAGMAs, and the audit log shares the savepoint stack. In a PostgreSQL database the shell uses that stack to edit its queue. Its recognition of table rebuilds is untouched.
The audit log stays below the session, because it must also see the requests that have none.
`test/sessions` runs one table of scenarios through eight combinations of protocol and database, on a leader and a follower.

**One connection type serves both dialects.** A second protocol handler would have repeated the queue, portals and drain. A
statement is translated or not (`statement.translation`), and the files `pgwire/translated_*.go` go when the translator does.

**Parameters travel undecoded.** The client's node has no catalog, so it cannot decode an enum or a `regclass`. A text value is
the type's text format and a blob its binary format, which also fits JSON strings and byte arrays. The cost: a retry under an
idempotency key must use the same format. Parameter types are no part of the identity, since a driver may send them only
after a Describe. Of the settings, only those that can change stored data are (`identifiesRequest`).

Results travel in their stored form, and the client's node formats them. A value whose format needs the catalog is formatted by
the executing node. Sending the requested format with the statement was rejected: a cursor learns it only at `FETCH`, and a
stored idempotent result may be fetched in the other one. Such a value, unless it is an enum, carries both formats.

**The classification travels with a PostgreSQL statement.** Calling `scan.Classify` from `syntax.GetAnalysis` would have
linked the parser into every user of `syntax`, and classified each statement again on the leader and in each log.

**The engine keeps no session state.** `set_config` and `nextval` report `Effects`. A statement that can change settings, or
that names `currval`, is a barrier in the queue. A function that hides `set_config` takes effect only after its request.

**Cursors are not calls to the leader.** The plan was `Open`, `Fetch` and `Close` on the transaction. With read committed, most
cursors precede the first write, and get a read-only transaction on the client's node that nothing has to buffer. The others
remain a suspended call, and spill to a file in a PostgreSQL database. They now buffer values instead of `DataRow` messages,
because `FETCH` chooses the format.

**BEGIN travels with the first statement** (`IsDeferred`). The translator must know the schema before it plans, so it defers only
when it has a cached plan, and repeats the statement eagerly after a refusal. libSQL's BEGIN stays eager: the Go client moves to
another node when it fails, and could not do so at a later statement.

**At read committed, reads before the first write are plain queries.** `Statement.TransactionTime` keeps `now()` equal across
nodes. This applies only to PostgreSQL databases: translated statements take the time from the leader's transaction. Writes that
arrive with their `COMMIT` still run as one request. A locking `SELECT` always opens a transaction, since a query ignores locks.

## Measurements

The adapter alone, for each request (`go test ./internal/protocol/pgwire -bench Request`, a busy machine, one run):

| Request | `quorate` | PostgreSQL database | Allocations |
|---|---|---|---|
| Prepared read, binary | 1.3 µs | 1.3 µs | 0 |
| `BEGIN ISOLATION LEVEL ...`, write, key, `COMMIT` in one batch | 2.7 µs | 2.2 µs | 0 |
| Simple read | 2.7 µs | 1.5 µs | 2; 1 |

The deferred BEGIN by itself, on three nodes and the generator sharing three cores, at 2,500 transactions/s through followers,
one run each: p50 18.9 → 13.3 ms, p99 47.6 → 36.4 ms, leader 446 → 439 µs for each transaction. That candidate also had the
validation by read sets, which skips the repetition of the one query, so the gain of either alone is smaller.

`quorate bench --mix interactive-mixed --routing spread`, five nodes on a quiet 32-core host, 1 million shipments, 20 s, **no churn**:

| Build | p50 | p99 | Leader: cores; RSS |
|---|---|---|---|
| Deferred BEGIN (55212843) | 0.44 / 7.1; 0.47 / 7.0 | 10 / 152; 463 / 647, with an election | 7.8; 3.0 GB |
| The same with atomic writes (`--mix mixed`) | 0.29 / 2.6 | 2.7 / 9.3 | 5.8; 1.5 GB |
| With admission and borrowed connections (1049d542) | 0.39 / 5.8; 0.35 / 5.3 | 3.9 / 16.6; 2.0 / 11.9 | 7.6; 2.6 GB |

With a replacement every 12 s for 38 s, including one killed leader (f127ee36), no request failed and no transaction conflicted:

| Writes | p50 | p99 | Leader: cores |
|---|---|---|---|
| Interactive, two runs | 0.40 / 5.8; 0.34 / 5.1 | 3.8 / 20.0; 2.2 / 14.5 | 7.7 |
| Atomic, one run | 0.27 / 1.6 | 1.6 / 6.5 | 5.7 |

The target of 2 / 12 ms is missed. 5 million shipments were not measured.

**Wrong guess: that the extra peer call caused the tail.** Followers used only 0.2 cores more than with atomic writes. The leader's
commit had a p99 of 10 ms while clients saw 152, and its memory doubled: the tail came from opening connections for transactions.

Where the time of one transaction goes, in the last run (mean; p99, in ms):

| Stage | Times | On a follower | Of which on the leader |
|---|---|---|---|
| Statement | 3 | 0.50; 2.1 | 0.05; 0.21. The first also has a confirmation, 0.26; 1.0, and BEGIN, 0.02; 0.10 |
| Commit | 1 | 1.9; 5.2 | Until sealed 0.48; 2.7. Until committed 1.07; 2.4 |

The stages add up to 3.4 ms. The rest of the median is five round trips between the generator and the node, and the client's
pauses. The host had 27 of 32 hardware threads busy, six of them with the generator's polling.

## A query that turns out to write

The text of `SELECT f()` does not show whether `f` writes or locks. The client's node runs it as a read, and repeats it on the leader after
SQLSTATE 25006. A review found two silent failures of this rule: a locking clause raised no error in a read, and `EXCEPTION WHEN OTHERS`
caught the error. Any new effect of a function must therefore fail with 25006 in a read, and no handler may catch that code.

## Not built

Running a serializable transaction on the client's node, and sending only its log to the leader, would move about 150 µs for each
transaction off the leader and save two calls. A generated key must come from the leader, or keys would no longer increase in real
time, and row locks and their prediction live there. It would not lower the total CPU on one host. It is the next step if the
leader limits the job on separate machines.

## Remaining

- Pipelined reads in a read-committed block each confirm the leader, where one request would do.
- `pgwire.connection` is still one large type, although its transaction state is gone.
- HTTP requests for a PostgreSQL database have no session, so scripts with `SET` or `BEGIN` need the PostgreSQL protocol.
