# Continuous backup

Status: current

## Problem

In release 0.2.0, a mistaken `DELETE` reached all replicas, and the only way back was the last manual backup.
Hourly full copies of 40 clusters of 50 GB are 48 TB a day. The target is to lose at most 2 s when every disk is
lost, with a new leader every 90 s.

## Decisions

Only the chosen options were built, except where a failure below says otherwise.

| Question | Options | Choice |
|---|---|---|
| Who uploads | A follower spares the leader, but needs an assignment and cannot vouch for "everything before now". All nodes cost five times the traffic | The leader. One read confirmation for each upload proves that the archive holds every write acknowledged before it |
| A former leader's late uploads | Conditional writes exclude them, but not every store has them, and the name could then hold only the first index | Upload only committed entries, which are the same whoever writes them. Overlapping segments are harmless |
| A new leader that started from a snapshot | A new checkpoint would leave a gap | Every member retains the log that the archive lacks, and the leader fetches it from a peer |
| A checkpoint that outlasts a leader | One pinned version takes about 12 minutes for 50 GB at 32 MiB/s after compression (computed), so under churn it never finishes | Fuzzy checkpoints: each 8 MiB chunk has its own index, and progress is saved every 5 s |
| Incremental unit | Whole chunks all change under random updates. Chains of deltas lengthen restores | A base and one cumulative page delta for each chunk. A new base follows when half of the pages differ |
| Finding a large change | Downloading a day of log | Each segment's name describes its largest change, so a listing is enough |
| Restore destination | Patching a flat file would save one copy, but a version's SQLite file is not simply one page space while a long write merges | A temporary page store without fsync. Archived records are imported without recompression, and the backup code writes the file |
| A lost last segment | Without a marker, it looks like a cluster that stopped earlier | A head object with the last index, the time and the checkpoint numbers |

A history is keyed by the cluster ID. That is not enough in two cases. Every copy of a standalone node has the
same ID, so its history is also keyed by the incarnation. A cluster whose disks were all rolled back keeps its
ID, so each leader compares the last archived entry with its own log before it continues.

## Failures

- **The head had one fixed name.** We argued that a late overwrite would be repaired 0.5 s later. SeaweedFS holds
  writes for about 13 s after its start, and in the churn test an early head became the final one: the history
  ended at its start time, and the restore was refused. A late write can be the last. Heads now have increasing
  names (`TestLateWriteOfAnOldHeadDoesNotShortenTheHistory`).
- **A history's name held the term of its creator**, to separate two creators. With the same slow start, two
  leaders each listed an empty bucket and made a history. Without the term they agree on one.
- **"The newer history starts at a higher index" stood for "it continues the older one".** A rolled-back node passed
  the old end within a few entries, and `restore` chose the fork without asking
  (`TestRolledBackDisksBeginAnotherHistory`). A head now names its predecessor only after the entries were
  compared, or when the same cluster had compacted them.
- **A checkpoint followed 64 MiB of log**, counted since the last leader change. That would be one every 150 s at the
  rated load on 2 GB (computed), and none under churn. The minimum is now 512 MiB, and the head holds the count.
- **The list of the largest changes missed the largest deletes.** Long writes are replicated in steps of about 100 pages.
  After three statements that each removed 600,000 rows, all ten listed changes were steps that freed pages, and
  "the state before" each already lacked the rows. Segment names now also record the first write to the database's
  control pages, and the list shows such periods from their start. That found only the `DROP TABLE`: a long `DELETE`
  took effect in a change of 40 ordinary pages. Every upload during which a job ran is therefore marked too.

## Measurements

A standalone node with one million shipments (379 MB) and a directory archive, on 2 cores with a load average of
9 to 15. Wall times there say little.

| Measure | Result |
|---|---|
| Freight writes that the machine achieved | 1,908/s |
| Lag, 150 samples | Median 0.29 s, maximum 0.64 s |
| Share of log shipping in a 15 s CPU profile of the node | 3.8% |
| Log for 70,658 writes | 14.9 MB, and 11.4 MB with zstd |
| Restore from a checkpoint alone, three runs | 0.98 to 1.13 s user and 1.6 to 2.9 s system CPU; 3.9 to 9.1 s wall |
| From the checkpoint before, with the end of the load and those writes | 1.29 to 1.63 s user and 1.9 to 2.6 s system CPU |
| A 462 MB file from the log of a bulk load alone, load average 4, three runs | 3.05, 2.42 and 1.36 s wall: 151 to 340 MB/s |
| The same into the running node, one run | 13.1 s wall: 35 MB/s, of which the command used 2.9 s of CPU |
| The restore with the freight writes and a 32 MiB cache, one run | 3.1 s user CPU |

With a 32 MiB cache, the system time of the restore without log fell from 3.4 to 3.8 s to 1.4 to 1.8 s, so much of it
is the first touch of memory. The lag and p99 at the rated load, and the restore rate on an idle machine, were not
measured here.

At d7d341f5, one run of 36 s at the rated load on 2 GB archived to a directory on the five nodes' own disk, beginning with the first checkpoint (1.2 GB in all). The leader took 9.94 cores
against 9.86, and the p99 was 0.94 / 22 ms against 0.80 / 7.0. The write p99 fell from 91 ms in the first period of 4 s to 6 to 8 ms in the last three, so the checkpoint's writes to the shared disk are the likely cost. Two
more runs measured nothing: their script had emptied the directory, and the nodes rightly took that for an unmounted share. An object store was not measured.

## What stays

- A history's end is known only from its head. Deleting the head and the last segments is detected, but replacing
  the whole archive by an older copy is not; `restore` prints the time up to which it is complete.
- A rollback of every disk during an outage that outlasts the retained log looks like that outage alone.
- `archive verify` checks every object but does not apply the log.
