# Identity: how a node proves that it lost nothing

Status: current

## Problem

Raft assumes that a node remembers what it acknowledged. A, B and C store a write; C is wiped or restored; C, D and E then elect a leader without it. In the design study etcd 3.4 and dqlite 1.11 each lost 100 of 100 writes this way. Our own core loses them too once votes are counted by node ID: the `count-votes-by-node-id` mutation elects a leader that lacks all 100.

## Options

The statements about other systems come from the design study's reading of their sources; we did not repeat it.

| Option | Used by | Why not |
|---|---|---|
| ID from the address or flags | rqlite, etcd's first members | A wiped node computes the same ID |
| Random ID on the disk | Kafka KRaft, TiKV, Kudu | Catches a wipe. A restore brings the ID back too |
| Host fingerprint or boot counter | | An image from the current boot, restored in place, passes |
| Distrust every restart | Viewstamped Replication's recovery | After SIGKILL of all five, three could not resume |
| A "known stale" flag on replaced disks | our first draft | A partitioned disk never gets the flag; 7 of 2,000 model seeds lost a commit |
| **Token in tmpfs and lineage on disk** | chosen | A reboot loses the token, so a power failure needs every node ID to answer |

The token is in no disk image, and it is updated between each fsync and the messages that depend on it. `docs/guarantees.md` states the resulting rules.

## Decisions beyond the abstract model

- **Every leader message names its recipient's incarnation.** A successor at the same address drops it and probes the sender. The leader keeps progress per incarnation, so a late acknowledgement has no successor's record to land in.
- **The follower detects its own rollback.** Each heartbeat repeats the last entry that the follower acknowledged. Comparing match indexes on the leader would mistake a reordered reply for a rollback.
- **A recovered cluster's one-slot view allows no cold start.** An image of that state would elect itself after the cluster had grown. Asking the join addresses does not help behind a partition. The price is a second `quorate recover` after an early reboot. Without the rule (`cold-with-one-slot`) the script finds two leaders of one term.
- **Log adoption is not limited to mismatched objectors.** A standby, or a voter with a damaged database, can also hold the newest log and never campaign. A prober copies the log only if that objection is all that blocks it, and raises its term if the copy replaced entries, because an old leader may still hold its acknowledgement of them.
- **A cluster ID is tentative until entry 1 commits.** Our first filter was too strict here; see `simulator.md`, seed 11923.

## Public reports replayed

`internal/harness/simulator/prior_art_test.go` has a schedule for each consensus report that the design study collected.

| Report | Schedule |
|---|---|
| nats-server pull request 7038 | wiped voter beside two lagging ones |
| hashicorp/raft 643 | neighbouring cluster at a listed address |
| cockroachdb/cockroach 20537 | wipe of the node that created the cluster |
| tikv/pd 1461 | repeated wipes at one address |
| etcd 13509 | restores with and without a leader change; restored voter beside two lagging ones |
| cockroachdb/cockroach 29524 | two copies of one directory |
| tikv/raft-rs 571 | acknowledgements delayed across a wipe |
| Kafka KIP-903 | wipe just before the promotion |
| k3s 2329 | dead learner and a second joiner |
| RedisRaft 17 | removals on an isolated leader |

## What remains impossible

Two old images on rebooted hosts beside one lagging node cannot be told from a power failure. `TestUndetectedRollbackOfMajorityLosesCommits` asserts that two such schedules do fork, so the documented budget is not merely cautious.
