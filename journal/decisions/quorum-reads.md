# A follower's read in one round trip

Status: current

## Problem

A follower asked the leader, which asked a quorum: four hops, against two on the leader. With clients spread over the voters, the read p99 was 3.1 to 3.4 ms instead of about 2 ([reads on every voter](follower-reads.md)).

## Rule

The follower sends its request to the leader and a term request to other voters at the same time. The leader answers at once. The read is confirmed when the follower, the leader and the voters that answered in that term are an exact quorum. These are the answers of the leader's own round, counted by another node.

The request names the follower's view, which must be committed and not joint. If the leader has another view, it runs its own round as before, so membership changes need no new case. A follower that reaches only the leader falls back in the same way after 10 ms, until a quorum answers it again. Term requests are sent only once every member runs 0.4.0.

## How many voters to ask

Each message costs two system calls, so the minimum is attractive: with five voters, the leader and one other. But then that one voter can delay the read. A timer for a second request would need a clock finer than the 5 ms tick.

The next batch does the job instead. An answer also confirms all earlier requests, a voter that still owes one is passed over, and a missing term does not count against the window of two requests. A lone read waits for the next tick, which asks everyone.

Simulated: 5,000 reads/s for 10 s on one node, one seed, hops of 50 to 150 µs, no processor cost. A pausing voter stops for up to 4 ms, a tenth of the time. Each cell is p50 / p99 / p99.9 in µs. The commit "raft: confirm a follower's read in one round trip" has all variants; `go test ./internal/harness/simulator -v -run MeasureRead -measure` runs them.

| Reader | Messages per batch | No pauses | One pausing voter | Three |
|---|---|---|---|---|
| Follower, through the leader | 10, of which 8 can be shared | 422 / 691 / 766 | 423 / 694 / 770 | 426 / 702 / 819 |
| **Follower, asks one** | 4 | 226 / 368 / 429 | 226 / 386 / 545 | 227 / 453 / 645 |
| Follower, asks two | 6 | 213 / 357 / 417 | 213 / 355 / 414 | 214 / 367 / 845 |
| Follower, asks three | 8 | 208 / 355 / 418 | 209 / 353 / 423 | 210 / 355 / 426 |
| **Leader, asks four** | 8 | 189 / 311 / 365 | 190 / 312 / 365 | 193 / 325 / 458 |
| Leader, asks the three most recent | 6 | 202 / 335 / 390 | 203 / 341 / 399 | 206 / 427 / 1,941 |
| Leader, asks the two most recent | 4 | 227 / 380 / 444 | 231 / 2,736 / 3,918 | 236 / 3,509 / 5,217 |

The leader keeps asking all four. Its window closes on unconfirmed rounds, so a slow voter stops it until the next heartbeat; and asking two was 20% slower on real nodes too. The follower's scheme was not tried on the leader.

The total traffic does not fall. When all five nodes confirm a batch, the old rule sends 16 messages if the leader can share one round, and the new one 24. The gain is the two hops.

## Checks

Eleven new scripts pass, as do the eleven earlier ones with the new rule. Random runs enable it on none, half or all of the processes. Seven mutations each fail a script.

Two scripts first missed their mutation. A wiped voter answers only after it has synced the term. And a follower with an outdated view cannot execute the read until it has the missed entries, so the script must deliver those too.
