# query-30

Status: closed

- Finder: a model-written review.
- Symptom: after one lost connection, Knex failed every later operation.
- Cause: its driver never reopens a stream, and the pool kept the connection.
- Fix: the documented and tested setup validates the connection in the pool.
- Test: `TestFiveNodeCluster/knex`, which no longer resets the pool.
- Cost: one more request for each checkout.

## psycopg waited for a paused node without a limit

- Cause: it has no response timeout, and the kernel of a paused process answers keepalives.
- Fix: the documented and tested setup has a connection class that shuts its socket down after 10 s.
- Test: `TestPsycopgStopsWaitingForAPausedNode`. `TestPoolsSeeNoErrorInARollingReplacement -crashes` no longer exempts psycopg.
- Cost: one timer thread in the client for each operation.

## A connection at the moment of a stop takes 1 s

This is no bug. A stopping listener drops SYNs for about 10 ms, so that it resets no queued connection. The client's retransmission is refused within the documented connection timeout of 2 s, and it tries the next host.
