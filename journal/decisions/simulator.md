# The simulator and what it found

Status: current

## Problem

The abstract model behind the design had no addresses, snapshots, torn writes or gap between fsync and token update, and it was not the code that ships.

## Design

The simulator drives the production `replica`, `identity` and `raftlog` packages on an in-memory file system. A seed draws the cluster, its limits, the latencies and a subset of the faults, then runs 13 s of faults and a recovery phase. Some faults are aimed at the instant after an election, a view change or a snapshot. The checker counts quorums from what the disks stored, with none of the production quorum code, so false credit is caught at the commit, not only if a later fault exposes it.

A seed costs about 19 ms of CPU (measured with a 15 s fault phase on a busy 2-core machine). The first 12,000 seeds made 58,710 disk losses, 108,677 elections, 26,500 cold starts and 44,931 snapshots.

On 32 cores, 100,000 seeds took 70 s at commit 188a7fc. Of these, 18 failed: 3 early promotions and 15 failures to recover, and no lost commit or stale read.

## Bugs in the product

Seeds reproduce only on the code before the fix.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Seeds 274, 441 | A mismatched process won an election | The old half of the first view names no incarnation, so everybody was intact for it | Campaigning needs a row that names one's lineage (4371428) |
| Seeds 11013, 11923 | A cold start never finished | A restored image held an abandoned bootstrap. The members dropped its consent because of its tentative cluster ID | Such a process may probe and consent (8c8666b); now also a script |
| Seeds 2422, 3308, 3753, 9054, 9665 | A learner was promoted without the entry that admitted it | Lag is measured against the leader's applied index, so while that stands still a learner that receives nothing looks caught up | Promotion also needs the current view on the learner's disk. We first blamed the check and weakened it (8a5f952); the original check is back |
| Seed 14971 | A cold leader neither committed nor stepped down | A row's incumbent answered once and died. Its old answer overrode the consent of the slot's stand-in, so an additional answer could destroy a quorum. The property test missed it because its reference had the same misreading | The cold quorum is monotonic, and binding skips an incumbent that has gone silent (33f7923) |
| Seed 25427 | A wiped node never found the cluster | It sat at the only join address still in use, and its row named a dead clone's address | While a member is silent, the leader advertises itself to the join addresses |
| Seeds 86024, 91403, 96719 | An interrupted bootstrap never finished | Only a mismatched process held entry 1. It could not campaign, and it objected to the empty ones, which had no view in which to justify an adoption | An empty process adopts an unfinished bootstrap |
| Seed 108240 | A cold leader neither committed nor stepped down | A stand-in whose vote the election had not needed probed later. It got heartbeats, which prevented a step-down, but no entries | A new peer is classified against the roster |
| Seed 267161, the only failure of a million at ac9f25f | After one wipe, within the fault budget, the cluster refused to serve permanently | A late probe of a stopped incarnation made the leader track it again, and a late acknowledgement made the start of tracking count as the time of an answer. It replaced a paused, intact voter, so the wipe left one intact slot of three | A peer that a probe introduces is responsive only after it answers a heartbeat sent since then; now also a script |
| Failover script, seeds 66, 288 | A second election after a kill | A pre-vote granted right after a vote | `failover.md` |
| The report of seed 11923 | A node's status listed itself as missing | The diagnosis read the answers of a probe that had just been reset | It uses the last probe that had time to be answered |

## Mistakes in the simulator

- Seeds 2, 514 and 938 moved a node off its `--join` address before bootstrap and then demanded a cluster. Refusal is correct there, so nodes keep plain join addresses until the first commit.
- The recovery phase had only a time limit. Under the eviction mutation it ran thousands of view changes and exhausted the machine's memory. It now also fails after 50 changes.

## Can the checks fail?

Each of 30 rules can be switched off under the `mutation` build tag, and `TestEveryMutationIsCaught` names the schedule and the violation for each. In a trial of 100 random seeds per mutation, nine were caught only by scripts: a lineage kept after a rollback, a forgotten vote, a cold quorum without an intact majority, a cold commit on a majority, a cold start with one slot, ignored objections, an unpinned roster, the skipped rollback check, and a duplicate that stays leader. The eviction and adoption mutations did not finish that trial.

Some mutations are caught by a check of the rule itself rather than by a lost write: skipping the joint view, changing the view or committing before an own-term entry, and sending before the fsync.
