# Draining on SIGTERM

Status: current

## Problem

0.3.0 closed every connection that was between two statements. In a model-written review, nine drivers and ORMs each saw
3 to 18 errors in six graceful stops. The target is none, without a retry loop.

## Options

HTTP has `Connection: close`. The PostgreSQL protocol has nothing like it: whenever the server closes a busy connection,
the next request may be on its way, and no tested driver sends it again. Only the client can close without an error.

| Option | Judgment |
|---|---|
| Close each connection after its transaction | No transaction is aborted, but each pooled connection costs one error. Kept for clients that stay |
| Refuse new connections and wait for the pools' lifetimes to end the old ones | It needs no cooperation, and works. But HikariCP's shortest lifetime is 30 s, and 8 s on 2,000 connections are 250 TLS and SCRAM handshakes a second, all day |
| Report a parameter | Free, but only pgx and node-postgres have a convenient hook. Built |
| Fail the pool's validation query | It suits HikariCP and psycopg, for one round trip at each checkout. Built |

The default timeout is 15 s, so that a stop fits between two replacements of the main job. The last third is for the
transactions of clients that ignored the request. Connections that were idle for 2 s are closed, because an unused
connection never sees the request; pgx validates after 1 s, and HikariCP after 0.5 s.

Closing a listener resets the connections in its queue, and neither libpq nor a TCP load balancer tries another node after a
reset. Answering 57P03 suits libpq, but fails node-postgres behind a load balancer. The listener therefore drops SYNs with a socket
filter until its queue is empty. A client in those 10 ms waits 1 s for its retransmission.

The HTTP listener stays open while a libSQL transaction is, because its next request needs a new connection.

## Measurements

Five nodes with TLS, five drivers with three workers each, on 2 cores with a load average of 20 to 40.

| Run | Result |
|---|---|
| 1 | Stops of 2.6 to 3.6 s. One JDBC error, "connection to the leader ended before its response". The test moves the leadership twice within moments, and a node gives up a request that two leaders left unanswered; that cause is a guess. One driver then made no progress |
| 2 | Failed before the first stop: Java did not start within a minute, and Drizzle got no answer through HAProxy, whose checks then had 500 ms |
| 3 | Stops of 1.6 to 3.4 s, and no error. A kill and a pause then caused 2 to 5 errors in each driver |
| 4 | Stops of 1.4 to 2.5 s, and no error |
| 5 | At a load average of 77, the test reached its time limit after the five stops, before it counted errors |
| 6 | Three node-postgres errors as in run 1. The two that were read name nodes that had become leader just before their SIGTERM; one led for 0.2 s. Stops of 0.6 to 10.6 s. Transactions of one worker were at most 1.0 to 3.5 s apart |

Without a drain (`--drain-timeout 0`), the test of open transactions fails. Drizzle completed fewer than half as many
transactions as the fastest drivers in every run; the cause is unknown.

## Later corrections

A connection that the node itself closed after a handover counted as a lost
leader, which probably explains runs 1 and 6. It no longer does.

The listener now closes before clients are asked to leave. They connect again at once, which was exactly when it dropped SYNs.
