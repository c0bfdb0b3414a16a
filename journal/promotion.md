# Promotion, replacement and log retention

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
