# Separate machines

Status: current

## Questions

On one machine the five nodes and the load generator share cores, one disk and a loopback network.
Two questions remain that only separate machines answer:

1. What does a leader with its own cores and disk, and a real round trip to its followers, serve?
2. Does a power loss that drops unsynced writes on all five nodes lose an acknowledged write? The
   client that remembers the acknowledgements must survive, so it needs another machine.

The smallest cluster that answers both is five servers and one client.

## Results

Commit b03a258, six virtual machines of 8 cores, 300,000 shipments, one run. The network is a
user-space tunnel on the same cores, with a round trip of about 3 ms.

| Load, 2,000 connections | Requests/s | p50 ms | p99 ms |
|---|---|---|---|
| Reads, closed loop | 71,800 | 18.7 | 164 |
| Mixed, closed loop | 68,900 | 19.2 | 221 |
| Writes, closed loop | 61,100 | 32.0 | 52 |
| Mixed, offered 68,000/s | 66,700 | 328 | 401 |

Write throughput is the same as on one 32-core machine, so pipelining hides the round trip. We had
expected about 150,000 reads/s from 8 cores. All three loads stop near one request rate, which points
to the tunnel's packet rate, but we did not profile it. The first question is therefore answered only
for writes, and the rated load did not hold on this network.

For the second question, all five servers lost power three times under 20,000 writes/s. Twice the
continuity tokens were deleted, as in a reboot, and the cluster made a cold start. Once they were
kept, which checks that a token never claims more than the disk holds: all five nodes kept their
incarnations. Of 465,768 acknowledged writes none was lost or duplicated, and the replicas were equal.

## A third question: data larger than memory

On one machine five nodes share one disk, so their reads queue behind each other and a learner's writes
delay every node's log. Only separate machines show whether a node with its own disk and a quarter of
the data in memory holds 8,000 uniform writes/s, and what a wipe then costs the clients.
[Disk reads](disk-reads.md) and [catch-up](catch-up.md) have the answers.
