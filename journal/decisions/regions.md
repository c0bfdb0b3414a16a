# A replica is a member whose region has no slot

Status: current

## Problem

A standby in another region took a slot whenever a voter paused for 3 s, served no reads, and became a cluster only through `recover` on a stopped node, which reads the whole database first.

## The role

| Option | Verdict |
|---|---|
| A flag `--replica` | After a switchover every node has the wrong flag. A wiped voter would return as a replica, and a wiped replica would take a slot. It also needs a new field in the unversioned encoding of a process |
| A role in each row, set by a command | A wiped node keeps it, but a row expires after 10 minutes, and a new node is a standby until the command has run |
| The view names the voting region | Works, but needs a format, and can contradict the rows |
| Derived: the region is part of the zone, and a region without a slot has replicas (chosen) | No format changes, and `recover` on a replica makes its region the voting one with no further code. A region that loses its last slot to another voting region does not get one back, so voters across sites should use plain zones |

A replica's read uses the leader's confirmation. The quorum read of voters saves a round trip only when the other voters are near.

## Switchover

One joint change replaces all voters. Replacing them one by one would use only changes that were already tested, but passes through views whose quorum spans both regions, and an interruption would
leave the cluster there. The joint change is safe for disjoint sets, and the existing reversal covers a region that fails during it. An eighth of the simulator's seeds with a budget of one loss have a second region, and request switchovers about once a second.

## Promotion

| Option | Verdict |
|---|---|
| All replicas become voters of the new cluster at once | Best: no time with one copy. But their logs must first be made equal without a leader, and each must then rebase in a way that survives the others' failure. Not built |
| The others keep their pages as the base of a snapshot | Needs a database that has pages but no position, which no other code expects. A receiver reads all local pages to compare them, so the gain is only the network's share |
| The newest replica runs the existing recovery in its own process, and the others start empty (chosen) | The time to the first write does not depend on the size. The time to full strength does |

- The promotion skips the recovery's read of every page. The node has been scrubbing them, and a damaged page fails only its statements.
- Nobody tells the other replicas to join. The new cluster fences the old one, and a fenced *replica* sets its files aside and restarts. That also covers one that was down. A fenced voter never does so,
  because it may hold acknowledged writes.
- Two operators who pass `--force` and reach different replicas can create two successors, which do not fence each other.

## Measurements

The manual's drill on six nodes with TLS, users and an archive, 1 GB of data and three shared cores, one run: a switchover took 0.07 and 0.5 s. The promotion took 3.5 s, of which 3 s is the command's wait for the
paused voters, and full strength 4.6 s more.

The drill was repeated at d7d341f5, after the archive had moved to timelines, with 0.2 GB: 0.08 and 0.5 s, 3.6 s, and 1.4 s more. The paused region acknowledged nothing after it resumed,
and `archive verify` found both histories intact and adjacent.

Do a distance and the size change that? Three voters with 8 cores, three replicas with 4 and a client, each on its own virtual machine, with 10.5 GiB and 80 ms between the regions.
That is about the most at which a replica's disk holds two copies. One run each, without TLS; the round trip inside a region was 2 to 5 ms.

| Measure | Result |
|---|---|
| Write p99 at 10,000 requests/s, in three periods of 5 s, with the replicas near | 25, 17, 17 ms |
| With the replicas behind 300 ms, 2% loss and 4 Mbit/s | 16, 20, 14 ms |
| With the replicas at 80 ms | 37 to 117 ms. The host took 3.2 of the leader's cores in this run, and the leader's own p99 of a commit was 29 ms. A later run at the same distance had 12 to 13 ms |
| A read on a replica | 89 ms at the median: one round trip, and the leader's confirmation |
| Switchover under that load, there and back | 0.84 and 0.38 s; the longest gap between writes was 414 ms; no write lost |
| Promotion after a partition | 4.2 s, and the first write after 4.6 s. 3 s are the wait for the voters |
| Until three voters | 57 s, during which the new writes are on one disk |
| The old region after the partition had healed | Fenced. Its last acknowledgement came before the next command could start |

The run at 80 ms first looked like a commit that waits for a replica, since its p99 was 91 ms; the slower replicas then disproved that. After the switchover, the 300 connections that stayed in the
old region carried 3,500 requests/s, one for each round trip, so 5,503 of the offered requests timed out. Clients have to move with the voters.

A model-written review ran 24 switchovers with a kill, wipe or pause, and 17 promotions with kills during them, and found no lost write, stale read or second history. With all replicas paused, the longest gap between writes was 14 ms.
It found that replicas which had rebooted since the loss could not be promoted, because the command looked for the incarnation in their rows.
