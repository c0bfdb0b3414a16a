# Full disks, descriptors and connections

Status: current

In 0.2.0 a full volume stopped all nodes together, since replicas fill at one rate. One sort, or 1,100 idle connections, stopped a node too. The tests use three nodes on 100 MiB tmpfs volumes, and a limit of 512 open files.

## Disk

**First design: refuse growth at a reserve.** It passed the original reproduction, after 11 rows of 1 MiB. The guess that other writes need no space was wrong: repeated updates of one row then stopped the cluster. Reading the code gave three consumers that ignored the volume: page garbage up to the live size plus a 64 MiB segment, 1 GiB of log for an absent member, and 16 compacted log segments. They were fixed together, so their separate effects are not measured.

| Change | Reason |
|---|---|
| Every page write is charged twice, for the log and the checkpoint. Rewrites may use three quarters of the reserve | Updates and deletes continue, and wait for a checkpoint when they outrun it |
| Zeroed pages are free | A delete rewrites every page that it frees |
| A transaction's own total counts across measurements | Its log entries are written only at its end, so `statfs` cannot see them |
| A refusal refunds the transaction | Otherwise one oversized write fails its neighbors for 250 ms |
| A refusal is not stored under the idempotency key | A retry must succeed once there is space |
| Within a second reserve, each flush evacuates the segments with the most garbage, copying at most four | The usual sweep frees nothing until it ends, and starts only at 50% garbage |
| Segment size and retained log follow the volume | 64 MiB and 1 GiB exceed a small reserve |

The volumes now take 13 to 16 rows and survive 120 MiB of updates with a member down, a restart, a delete and a refill. A second test, in which another program takes every byte, found that ENOSPC on the temporary manifest was still fatal.

**Whose headroom counts.** In 0.3.0 the leader followed the fullest voter, to keep every voter counting. That was the wrong trade: one full volume stopped the cluster's inserts until an operator came. The budget is now the headroom that the leader and a quorum of reachable voters have. Three further changes follow from that:

- A nearly full leader transfers to the voter with the most headroom, if a quorum has a quarter of a reserve more. Without that margin, replicas that fill together would pass the leadership around as their checkpoints alternate.
- A full follower now receives writes for which it has no space. When its cache fills, it waits and repeats the flush, where it used to exit.
- A voter that has not yet reported to a new leader counts as equal to the leader. Leaving it out would let the full voter complete the first quorum of reports.

**A full voter can win an election.** On a loaded machine, `TestInsertsContinueWithOneFullVoter` failed twice: the full node led again and refused an insert before it had the reports for a transfer, which takes up to half a second. A resignation for a stall was the wrong guess: that is logged, and no such line appeared. The old leader learned of the new term 150 ms after the others, which points to an ordinary election while it was not scheduled. The line "leader changed" now says whether the previous leader was suspected.

- Rejected: keep a full voter from campaigning, or from being chosen as a successor. It may have the only complete log, and a leader's volume can fill at any time, so the window would remain.
- Chosen: the refusal is `unavailable`, which the router holds and repeats, whenever another leader may have the space. That is so while a quorum has clearly more, and for up to 2 s while a new leader lacks a voter's report. Such a refusal also starts a transfer, which covers a large write on a leader that is not yet nearly full. A batched statement waits and resumes on the successor.

The successor must have room for twice what the transaction has written. Otherwise a write that exceeds every volume would fill each leader in turn and never get a final error. In a request of several transactions, one after the first reports `unavailable` to the client, because the earlier ones have committed.

Temporary files share half of the space above the reserve. Half is what a restore needs: the upload, and then its pages.

Not measured: the time of a full table sweep in each checkpoint of a nearly full 50 GB volume.

No budget covers a learner, or a volume that another program fills between two measurements. A log write that gets ENOSPC therefore waits and writes the same bytes again, which consensus sees as a slow disk. A failed fsync stays fatal.

## Descriptors

A fixed share for each protocol would have allowed 1,152 connections at the kernel's default limit of 4,096, below the rated 2,000. Judging by the number of the accepted descriptor needs no counter, but drifts without bound, because attaching a connection to an event loop swaps a low number for a high one. So all protocols share one counter and five eighths of the limit, after subtracting the page store's files.

## Probes at the limit

Connections beyond the limit may now carry one probe or administration request. That alone is not enough, because idle connections fill those 256 slots too, so a new one evicts the oldest that has not been authorized. A separate port would have needed changes to every probe and firewall.
