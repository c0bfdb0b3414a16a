# query-30

- Finder: a model-written review.
- Symptom: after one lost connection, Knex failed every later operation.
- Cause: its driver never reopens a stream, and the pool kept the connection.
- Fix: the documented and tested setup validates the connection in the pool.
- Test: `TestFiveNodeCluster/knex`, which no longer resets the pool.
- Cost: one more request for each checkout.
- Open, without a test: psycopg has no response timeout, so it waits for a paused node; only the client can end that. A SYN within 10 ms of a stop is retransmitted after 1 s.
