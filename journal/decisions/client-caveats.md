# Settings and caveats of clients

Status: current

## Problem

Model-written reviews of 0.3.0 found settings that were accepted and ignored, and a list of documented caveats
that excused wrong data under default settings. Only the chosen options were built.

## Settings

| Fault | Rejected | Choice |
|---|---|---|
| A key that is set on its own waits for the next transaction, which behind PgBouncer is another client's | Detecting a pooler: its server connection looks like any client's. Dropping the key silently: the retry would run twice | The key ends with its transaction, and a transaction that only sets it fails. `SET LOCAL` in an empty block still commits, because wrappers send that |
| JDBC's time zone is ignored, so `at::date` is a day early after midnight in Berlin | Refusing the connection locks out every JVM outside UTC. Computing in the zone needs a zone argument in every date function, a plan for each zone, and the same zone database on every leader | The translator records an operation that depends on the zone, and only such a statement fails. Plans stay shared |
| Statements that share a request get the timeouts of the last one, so `SET ...; slow; RESET ...; SELECT 1` had none | The shortest timeout would cancel statements that have none | A changed statement timeout makes the transaction interactive. A changed blocking timeout is refused |
| `RESET ALL` removed the key from a queued write, and `READ ONLY` from a transaction | | Both stay |

The other settings either act, accept only the value in effect, ask for something weaker than what is given
(isolation, `synchronous_commit`), or cannot change a result (`jit`, `escape_string_warning`, the field order of `DateStyle`).

A wrong guess: the audit of triggers was expected to see a stored conversion of a `timestamptz`. Stored SQL wraps the
column in `pg_to_timestamptz`, whose result had no type there. A stored view or trigger that treats a
`timestamptz` as a `timestamp` may contain no call at all, so it [now gets a marker](wrong-answers-review.md).

## Fixed caveats

| Caveat | Rejected | Choice |
|---|---|---|
| `.import` rounds | | Refused without `--round`. The same search found that `""` became NULL and a quoted CRLF became LF, so an export did not load back unchanged |
| `.import` commits partially | An interactive transaction has the size limit of a request. Always staging needs a role that may create tables, and loses the line number of a violation | One request up to 8 MiB, then a staging table |
| `csv` puts an apostrophe before `+49 40 1234` | Writing all text unchanged would silently remove the protection from formulas | Text is never changed. Text that could call a function stops the output and names the two explicit formats |
| The runbook's copy-back truncates text at NUL and fails on generated columns | A recipe with `hex()` must list each column and its storage class | `.copy` sends values as parameters |
| A restore accepts values that do not fit their types | Refusing rejects files that HTTP and libSQL read correctly | One scan and a warning |
| A streamed HTTP result keeps partial rows beside its error, though a small one does not | Buffering is unbounded. Closing the connection loses the error, and rqlite clients then resend | `values` is repeated as null, and JSON parsers keep the last one |

## Caveats that stay

| Caveat | Why |
|---|---|
| An unmarked retry runs again after its key was evicted | That request is byte for byte a first attempt, so only remembering every key tells them apart. At the rated load that is 691 million keys a day: 11 GB as bare 16-byte hashes, on a 50 GB database. A Bloom filter would refuse new writes, and still grows without bound. A mark must come from the client, because only it knows when the first attempt began. The Go client and the shell send one |
| Polling with `id > ?` can miss a row | A key that a client sees before its commit is in commit order only if inserting transactions run one at a time. 0.2.0 did that, at [267 transactions a second against PostgreSQL's 9,900](rowid-reservation.md). PostgreSQL's sequences behave as ours do, and each query's result is correct for its version |
| node-postgres returns `INTEGER` as a string | The column has 64 bits, and the driver does the same for PostgreSQL's `bigint`. Reporting `int4` fails for existing values such as Unix milliseconds, and changes `getObject` in JDBC from `Long` to `Integer`. Choosing by value would make `+` concatenate only for large values. The startup message does not identify the driver, and a JavaScript number would round above 2^53 |
| An HTTP request without `transaction` continues after a failed statement, with status 200 | That is rqlite's protocol and 0.3.0's contract: clients match results to statements by position, and send independent writes in one request. Stopping would drop writes that they expect. Each error is reported in its result, and another status makes these clients resend |
| rqlite clients resend writes | They send no key, and two equal requests are legitimate |
| They hide errors and round integers | The response holds the error and the exact digits; the loss is inside the library |
| rqlite's JDBC driver stores a BLOB as text | It sends the string `x'cafe'`. Converting that would corrupt every client's text of that form |
| The shell saves its history | As psql and sqlite3 do, in a file that only its owner can read. No SQL statement takes a password |
