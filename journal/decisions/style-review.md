# Style review

Status: review of an earlier release

A model-written review, by a model that wrote none of the code. It changed no behaviour and no format.

## Method

One write, one read and one replacement were traced through `node`, `replicator`, `statemachine`, `autopilot`, the engine's apply path and the start-up verdict. Most other files were searched and measured, not read line by line: repeated runs of six lines, token similarity between functions, functions of equal name, `deadcode` with and without tests, and function and line lengths.

The search for repeated lines gave 36 pairs, mostly import blocks and tables. The real copies were shorter than six lines or differed in a message. Equal names and idioms such as `time.After` found them.

## Findings

| Finding | Change |
|---|---|
| Nine cancellable sleeps | `timeutil.Sleep` |
| Eight error checks and four polling loops for tests | Package `require`. Each test keeps its timeout; all poll every millisecond |
| The identity file and the manifest each implemented one checksum trailer | `codec.AppendChecksum` and `codec.CutChecksum` |
| Three unsafe conversions from bytes to a string | `codec.AliasString` |
| Two packages of process tests for `quorate recover` | One package and fixture. Their scenarios differ, so all remain |
| Two unused functions in `localcluster`; two stream kinds that nothing opened | Removed |
| The documented `client.IsOutcomeUnknown` had no test | The client tests check it with each error class that they expect |
| Four files of `node` and two of the command line had several jobs | Split |
| 441 lines wider than 140 columns | 58 remain |
| The architecture page omitted the write gate, the term check after a read, interactive commits and throttling, and said that every learner fetches a snapshot | Rewritten, with the function for each step |

SQL quoting and byte formatting were suspected, but each already had one implementation.

## Left as it is

- `transport`, `forward` and `snapshot` each read frames. The headers differ, so a common reader would save a few lines and add a parameter for each difference.
- The two adapters format real numbers separately, because JSON and PostgreSQL have different rules.
- `eventloop` and the load generator have similar epoll set-up, about 20 lines.
- CI tests the fault harness's checkers, but does not run the harness.

## A mistake

Replacing `if err != nil { t.Fatal(err) }` mechanically passed a nil `*query.Error` as an `error`, which is not nil. It compiled and passed the linters, and the `node` tests failed from dd656d9 until cc11110. The tests should have run before the commit.

## CI time

One run each, from a fresh clone, on two cores that had other load. Downloads were cached.

| Script | Build cache | Wall time | CPU time | Result |
|---|---|---|---|---|
| Compiles the linter, and runs `go vet` separately | Empty | 16 min 35 s | 14 min 57 s | No check failed |
| Prebuilt linter, which includes `go vet`; one binary for all process tests | Empty | 7 min 54 s | 9 min 20 s | Failed only by the mistake above |
| The same | Full, without test results | 4 min 40 s | 5 min 1 s | Passed |

In the first run, compiling the linter took 369 s. The load differed between runs, so CPU time is the better comparison.

## Second review: 0c6c0f2 to d6ec1b0

Also model-written, by a model that wrote none of the code. It read the added production code and every page of the manual; of the tests it read only the names. It changed no behaviour.

The search for repeated lines gave nine new pairs, all in tests and none worth a function. Again the real copies were shorter, and reading found them.

| Finding | Change |
|---|---|
| `pgwire` and `sqltext` each rewrote double quotes to backticks, with their own token loop | `sqltext.RequoteAllNames` |
| `requote.go` both rewrote text and decided which positions need a name | Split |
| Two readings of the thread clock in benchmarks; two constants for the huge page size | One of each |
| `prefetchEntries` loads processor cache lines, next to a `prefetcher` that loads pages | `prefetchCacheLines` |
| Three comments and the SQL reference said that only retries carry `RetrySinceIndex` | Corrected |
| The architecture page lacked `teardown`, `cpucache`, the processor limit, late retries and resolved commits | Added |
| The manual did not mention the second process, or that a data directory cannot return to 0.1.0 | Added to the deployment page |
| The manual said that double quotes always enclose a name over the PostgreSQL protocol. With psql, `CREATE TABLE c AS SELECT "misspelled" FROM t` in an interactive transaction stored a string | Corrected. The adapter skips schema changes, and `node` rewrites only whole requests, so neither checks this case |

The three accept loops stay separate: they differ in shutdown, admission and logging.
