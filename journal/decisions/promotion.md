# Promotion, replacement and log retention

Status: current

## Problem

A learner promoted early leaves the cluster one crash from a stall. One that is never promoted lets replacements pile up.

## Options

| Criterion | At 8,000 entries/s (the design study's arithmetic; not built) |
|---|---|
| 90% of the leader's index, as in etcd | 2.4 hours of lag on a day-old log |
| Within 250 entries, as in Consul | 31 ms, less than one heartbeat |
| **Lag in time** | The same meaning at any rate |

The leader notes its applied index and times how long the learner takes to store and apply it. Those rounds must stay under 250 ms for 500 ms. The target is the leader's applied index, not its commit index: when the SQL writer is saturated every node trails the commit index, and no learner would qualify. Time alone proved too little while commits were stalled (`simulator.md`), so the learner must also have stored the current view. In the simulator a rebooted follower is a voter again within 1 s.

## Related choices

- **Silence is relative.** A claimant takes a row when the incumbent has been silent 1 s longer than the claimant, so a delay on the leader's side evicts nobody. A reset or a shared address cuts that to 125 ms. Without the silence rule (`evict-live-incumbent`) two clones swap the row for ever.
- **Followers retain the log too.** Heartbeats carry the lowest match index. Otherwise a leader change during a transfer could make the snapshot useless; a script checks that one snapshot suffices across compactions and a leader change. Silent members hold the log back as well, up to the node's byte cap, so a reboot needs no snapshot.
- **One optional snapshot per catch-up.** A long transfer ends far behind again, and asking for another would loop.
- **A learner that advances without gaining** over 5 s makes the leader request write throttling until it has caught up. One that does not advance at all causes none.
- **A resize is one joint change**, so two concurrent resizes cannot interleave row by row.
- **A voter that loses its slot to a standby becomes a standby.** It is not removed, so a host that returns needs no operator.

## A voter that applies too slowly

Commits need only stored entries, so nothing limited a voter's unapplied backlog, and a failover to it stalled for its whole lag. The figures are from the simulator (`TestCatchUp`, seed 0).

| Option | Verdict |
|---|---|
| Throttle for any slow voter | Not built: one bad host would set the cluster's write rate |
| A snapshot at 150,000 unapplied entries | Not built: at peak that is 3 s of writes, less than a checkpoint's age or a transfer, so each snapshot would force a checkpoint and increase the lag |
| **A snapshot at 150,000 entries and 30 s, if the gap grew in the last 5 s** | With a voter at a quarter of the write rate, the largest backlog in 150 s fell from 2,235 entries and growing to 737 (37 s of load). A restarted voter that gains needs none, however long it replays |
| **A voter with more than 2 s of lag probes last** | The slow voter was elected before, and in none of 10 seeds after. It still wins if the election needs its log |
| **Throttle while a majority is overdue by 2 s** | Otherwise no good successor or source would exist. Silent voters do not count |

## A killed leader that returns at a new address

Its row was replaced after 1 s, because only a leader recorded connection resets, and the new leader saw this one as a follower. It now keeps that observation through its election, unless the predecessor voted. The wait fell from 1,008 to 158 ms in the simulator. A predecessor that is alive clears the mark by answering one heartbeat, and safety never depends on this timeout.

## An old checkpoint as the snapshot

In a run at 2 GB and the rated load, a learner received a checkpoint that was 23 s old. We first blamed the bulk load, but that transfer began at least 90 s after it. The run's logs show:

- Five of six transfers came from the same follower, because the list of sources ignored checkpoints.
- Two transfers that began 18 s apart received checkpoints only 50,000 entries (6 s) apart.
- The shared disk wrote 140 MB/s on average, with periods at its limit of 220 to 260 MB/s. Five nodes at the checkpoint pace write 126 MB/s.

A checkpoint's age is the duration of its own write plus the time until the next one completes. We infer that checkpoints already use most of their pace, and take longer than their interval beside a transfer. The run did not record their durations or the share of segment cleaning.

A higher minimum index would force an unpaced checkpoint on a disk at its limit, and a higher pace would take bandwidth from the transfer; neither was built. Acknowledgements now carry the checkpoint index, and the follower with the newest is the first source. With three followers in random phase and a 12 s cycle, the mean age should fall from 18 to 15 s. That is arithmetic, not a measurement.

## Requests that change nothing

`member remove` printed the same line for a typo as for a removal. It still succeeds, because the requested state holds, but says that nothing changed and lists the members. `member resize` says how many nodes are missing. Both read the member list, so the HTTP API is unchanged. `status` prints an unknown index as `-`, because 0 looked like an empty node.

A message was not enough: a script sees only the exit status, and goes on to wipe a host that is still a voter. `member remove` now fails for an ID that is neither a member nor removed, unless `--if-exists` is given. A repeated removal still succeeds without the flag, because the view lists removed IDs. `member readmit` cannot tell a typo from a repetition, because readmission erases that record, so it succeeds and lists the removed IDs. The HTTP operations still succeed for an unknown ID.
