# Routing in the Go client

Status: current

## Problem

The client of 0.2.0 sent everything to the leader, so serving reads on every voter would have gained its users nothing. It left a silent node after 3 s (1 s until the first probe, 2 s for the probe), twenty times the target for a failover.

## Leaving a silent node

| Option | Result |
|---|---|
| A timeout for each attempt, derived from recent latencies | Rejected. One client mixes point reads with reports that take minutes |
| Send a second attempt and keep the first | Rejected. Every long statement would run twice, and two attempts cannot both stream rows to the caller |
| Keep the probe of `/livez`, with adaptive times | Chosen. It tells a slow statement from a silent node |

For each node the client keeps TCP's estimate, mean plus four deviations, of short requests and probes. An attempt starts a probe after that time, at least 20 ms. It leaves if the node then answers nothing at all for three times the estimate, at least 60 ms: a probe may need a TCP and a TLS handshake.

A short timeout has false alarms, and a resend cancels work. Four rules bound that cost:

- The timeout is at least a quarter of the attempt's age, so a 100 ms pause does not restart a long report.
- It doubles with each silent attempt of a call, up to the old 2 s, so a call succeeds when the client's own host is the slow one.
- A probe outlives the attempts that gave up on it, and its late answer raises the estimate.
- It stays 2 s without another node to go to, for bodies over 1 MiB, for batched writes, for administration, and for statements in a transaction, where leaving means a rollback.

Measured with one sequential caller on five local nodes, by pausing the follower that it used; 2 cores at a load average of 15, eight trials each:

| | Slowest request after SIGSTOP | Resends in 3,200 requests before it |
|---|---|---|
| Reads | 82 to 88 ms | 0 |
| Writes | 90 to 156 ms, median 95 | 0 |

With 128 concurrent callers and no fault, at a load average of 18 where a request took 250 ms on average, 4 of 4,065 and 18 of 4,563 requests were resent. Each of their 1,013 inserts ran once. An 80 ms round trip was not measured.

## Spreading reads

Reads go to the nodes in turn. Choosing by fewest requests in flight was not tried. A node that fails is skipped until a background check of `/readyz` succeeds, so no caller pays for finding out. That also replaced the fixed 30 s for which a failed leader address was ignored.

Spreading over `Options.URLs` alone would leave a client with one URL on one node, so the client also learns the voters from `/status`. That adds a hazard: an address that the client has learned can be reused by a node of a neighbouring cluster, with the same schema and perhaps the same password. Requests to learned addresses therefore carry the cluster ID, and other clusters refuse them.

## Exactly-once commits

Transactions use libSQL's protocol, because a second session protocol would duplicate batons, expiry and relaying. Resending `COMMIT` cannot resolve a lost answer: the stream may have died with its node. The client instead asks any node to commit an empty request under the commit's idempotency key. Whichever of the two is first in the log wins, so "not committed" is final. `test/orms` holds a `COMMIT` back until after that answer and checks that it is then refused.
