# The load generator and its checks

Status: current

## Problem

The generator shares 32 cores with five nodes. It has to send about 600,000 requests/s, pace 68,000/s with far less than the 5 ms read target as its own delay, and check every answer. The design study measured only 57,000 to 73,000 requests/s from Go servers with a goroutine per connection, and suspected thread wakeups. A client built the same way might have measured itself.

## Client structure

`BenchmarkClientCPU` in `internal/harness/workload/generator` keeps all three options runnable. The figures are the client process's CPU time per checked read, with 64 connections to a standalone node, in three runs on 2 cores at a load average near 8. They include connection set-up. Wall times on that machine mean little.

| Client | CPU µs per request | Gain of this step alone (medians) |
|---|---|---|
| pgconn, a goroutine per connection | 27.4, 34.6, 38.4 | |
| Pre-encoded messages parsed in place, a goroutine per connection | 18.7, 18.9, 19.1 | 1.8x |
| The same on an epoll loop per thread | 14.7, 15.7, 16.1 | 1.2x |

I expected the event loop to be the larger gain. It was the smaller one: most of the cost was the driver. The loop stays because it also gives each thread its own schedule and histograms, and can be paced by a timerfd, whereas epoll's timeout has a resolution of a millisecond. Pacing with Go timers was not built, so that part is reasoning, not measurement. Two cores cannot show the wakeup cost suspected on 32.

By extrapolation, 600,000 requests/s needs 9 to 10 cores, and the default on 32 cores is 11 threads. That is little slack, so each result prints the busiest thread's utilization.

Handshakes (TLS, SCRAM, Parse) use crypto/tls and pgconn on an ordinary connection, whose descriptor then moves to the loop. TLS keeps working there because crypto/tls does not treat a temporary read error as fatal.

## Data

Rows are computed on the server by `INSERT ... SELECT`, from integer hashes written once as Go and once as SQL that both SQLite and PostgreSQL accept. The checker therefore stores no content. The design study's `details` repeated one MD5 string six times, which would flatter compressed pages and snapshots. The present text averages 199 bytes; in 4 KiB pieces it compresses 3.00x with zstd's fastest level and 2.06x with s2. 100,000 shipments take 38 MB.

## Checks

A recorded history of 30 minutes has 122 million operations, too many for a linearizability checker. Instead, statuses and balances only grow, and each key has atomic totals of issued and acknowledged increments and of the highest value read. A read must lie between the floor at its start and the issued total at its end.

Counting rows detects a stale event list only until a shipment has ten events, which the hot keys reach at once. Each write therefore records its key's issued total when it is acknowledged. That bounds how many writes can precede it, so a list whose newest row has a bound below the floor is stale.

A check costs 1.3 µs for a shipment, 4.1 µs for ten events and 0.07 µs for a balance (one run, wall time, on the same busy machine), and allocates nothing. Tests alter each value of each answer, withhold one write, damage the tables in eleven ways, and run servers that drop writes or ignore idempotency keys.

## Images during churn

Copying a 2 GB image would take about 9 s of the 218 MB/s disk that all nodes share, so the benchmark would measure its own copy. A wiped victim's directory is renamed instead and becomes that node's image for a later restore. The cost is that images are usually only two intervals old.

## Mistakes

- The launcher trusted whatever answered `/status` at a node's address. With an unrelated standalone node on the first address, `quorate dev` reported a ready cluster while its own node kept exiting, and my next commands, a full benchmark among them, went to that other node. It is the address-reuse error that the database exists to prevent. A host's ports must now be free when it is allocated (`TestHostWithAnotherServerIsRefused`).
- The demo sent 2,000 requests/s. When other work left it 0.65 of a core, a third of its requests timed out, and it still ended in a bare "PASS". It now sends 1,000/s, and the verdict is preceded by the number of failed requests.
- After a standby took over, the restarted victim was not a voter, so waiting for full strength did not wait for it, and the replica comparison could find its port still closed. A trial now ends when every node is a ready voter or a standby.
