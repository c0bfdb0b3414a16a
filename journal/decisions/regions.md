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
paused voters, and full strength 4.6 s more. Larger data and a real distance were not measured.

A model-written review ran 24 switchovers with a kill, wipe or pause, and 17 promotions with kills during them, and found no lost write, stale read or second history. With all replicas paused, the longest gap between writes was 14 ms.
It found that replicas which had rebooted since the loss could not be promoted, because the command looked for the incarnation in their rows.
