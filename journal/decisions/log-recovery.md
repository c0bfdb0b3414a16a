# Telling a crash from a loss

Status: current

## Problem

A node that calls corruption a torn tail forgets an acknowledged write and keeps its lineage. A node that calls a torn tail corruption erases its lineage, and if three do so after a power failure the cluster refuses to start. Both mistakes matter, and after a reboot there is no token to ask.

## Options

These were argued, not built:

- **Zeros mark the end of the log.** Recycled segments do not end in zeros, and sectors of one write can reach the disk in any order.
- **Only the chain hash as checksum.** It invalidates recycled content for free, but nothing after a damaged record can be verified, so every flipped byte looks like a torn tail.
- **A second copy of each header elsewhere.** It also identifies a damaged last group, but adds a write to every commit. The token covers that case except after a reboot.
- **Chosen: self-contained record headers.** A group is written only after its predecessor is durable, so a header with a later sequence number proves corruption. Each header starts with a marker derived from the log's random ID and the segment number. That invalidates recycled content, makes the search one `bytes.Index`, and keeps a client's blob from imitating a record.

## Hazards found while designing

| Hazard | Answer |
|---|---|
| A crash during repair leaves a short log that looks intact | Loading is read-only. The lineage is erased on disk before the log is touched |
| After a failed `fdatasync`, Linux keeps the pages but marks them clean. The next process reads the group, syncs nothing and acknowledges it | Every start writes the last group again |
| A torn group stays in a spare, and a later torn write with similar bytes completes it | Every start clears torn headers |
| `cp` of an old image over a running node keeps the inode | Each commit also reads back the previous record's header |
| The newest segment is deleted, and there is no token | The spares after it leave a gap in the numbers |
| Copying damaged files needs space; moving them first can lose the vote | Files from before a repair stay in place, and move aside instead of being recycled |
| A restart loop without tmpfs pushes the view's incarnation out of a bounded lineage | A full lineage first drops an incarnation that never wrote |
| Deleting a wiped disk's token makes a restore of its image look like a reboot | 256 tokens stay, then their names. A disk whose token was evicted loses its lineage |

## Evidence

- A crash image before every mutating operation of 12 random histories, 5,038 in all, recovers the acknowledged or the in-flight state and never reports damage.
- Every byte of a three-segment log is flipped in turn. Each flip before the last group is reported, and keeps the newest term.
- 25 start-up scenarios each give the expected verdict, and keep or lose the lineage in the same way when the start is interrupted at any disk operation.

The tests found two bugs in the first version. Replay of a merged group could restore a higher commit index than the running process had, when the group held a reset to a lower index; a reset now sets the commit index. Eviction counted the new, still empty token as the oldest, so one token too many stayed.
