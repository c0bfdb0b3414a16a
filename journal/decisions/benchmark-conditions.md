# Benchmarking under the users' conditions

Status: current

## Problem

The figures of 0.2.0 came from one condition: integer keys, one request for each transaction, all
clients on the leader, data in the kernel's cache, and a SIGKILL that spared the node's
`memory-holder` process. The harness signalled one process ID, so the 24 ms failover that it
measured does not occur when a container or host is lost. It now signals the process group.

All figures below are single runs against 0.2.0 on a shared, overloaded 2-core machine. They show
that a mechanism works; they are not performance results.

## A second schema

| Option | Outcome |
|---|---|
| Extend the wide suite's ticket tracker | Not built. It has no ledger, so it cannot detect a stale read or a lost write, and its drivers use too much CPU for the rated load |
| An unrelated schema with its own ledger and audit | Not built. It repeats every check |
| The same entities and five transactions on other tables | Chosen. The tests that alter each returned value or hide one write run on both schemas |

Two indexes need random keys. Loading random keys changes about one page for each row, and building
the index afterwards makes loading depend on the feature under test. The loaded tokens therefore
ascend evenly over the key range, and only new ones are hashed. The index then resembles a freshly
built one: its pages are full, so early inserts split more pages than they would in an old index.
100,000 shipments take 77 MB, against 37 MB on the freight schema.

An event's location has no foreign key. PostgreSQL would take a shared lock on one of 16 rows for
each insert, which we expect would flatter the ratio; this was not measured.

## Interactive transactions

They run as a state machine in the generator's event loop, because Go's timers are too coarse for a
1 ms pause (`load-generator.md`). The `UPDATE` comes last, so PostgreSQL holds the hot row's lock
for one round trip and not through the pauses. A broken connection leaves the outcome unknown only
during `COMMIT`. The retry then receives another generated ID, so Quorate answers 0A000 if the first
attempt committed. The generator takes that as an acknowledgement, and the audit requires the row.

With 8 connections on 3,000 shipments, the share of attempts that conflicted was:

| | Independent | Read-modify-write |
|---|---|---|
| PostgreSQL, `READ COMMITTED` | 0 | 0, with `FOR UPDATE` |
| PostgreSQL, `SERIALIZABLE` | 8.7% | 8.7% |
| Quorate with the priority lock | 0.4% | 8.0% |

## Leaving a silent node

A timeout for each request was rejected without a trial: while the leader is silent, requests on all
followers are late too, so all 2,000 connections would be reopened during the election. The rule
instead needs two signs: an overdue status request, and no answer from that node for 60 ms. The
trial below used a minimum of 50 ms, which was then raised to match the Go client.

With clients spread over five nodes at 500 requests/s and one follower stopped for 2 s, the slowest
request took 2,038 ms without the rule and 108 ms with it. The p99 did not show the fault, because
only the four connections to that node were blocked; the p99.9 did (1,999 against 94 ms).

A route has a fixed position for each member, which is empty while the member is not a ready voter.
A shorter list would change the index of most connections at each replacement.

## Device reads

A memory cgroup is the most faithful cap, but it needs privileges and a delegated hierarchy, and
differs between cgroup versions. It was not built. `posix_fadvise(DONTNEED)` on the database files
needs neither. With 77 MB of data, a 16 MiB cache and 200 uniform writes/s, the machine's device
reads rose from 2 to 32 MB/s. It is stricter than a cap, because the kernel keeps a page for 100 ms
at most, and it does not bound the node's own memory. The log is left alone: eviction of its last
page would add a read to appends, which real memory pressure is unlikely to do.

## Kept data

Runs reuse the servers' directories in place. Copying a template would give every run identical
data, but would write 10 GB before each. The ledger already starts from any earlier state. Rows from
pgbench do not follow the content function, so pgbench is refused on kept data. So is TLS: a trial
failed with status 401, because each local cluster draws a new password.
