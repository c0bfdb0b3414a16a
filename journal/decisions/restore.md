# A restore streams through the log

Status: in progress

## Problem

A restore into a cluster ran at 27 to 44 MB/s. The node spooled the whole input, checked every row, and then committed 1 MiB at a time,
each step waiting for the previous one. The target is twice the transfer limit of a replacement.

## Options

| Option | Assessment |
|---|---|
| Peers pull the restored pages like a snapshot, and a log entry makes them live (the plan; not built) | The pages would be committed data that is not in the log. A quorum must hold them before that entry, also across wipes, so the rule for exact voters would need a second condition. The archive and the change feed would lose their unbroken log. And it gains no bandwidth: one node has the input, and still sends it four times |
| Restore into one empty data directory, and let the others join (not built) | The same four copies from one link, and a new procedure that cannot overwrite a running cluster |
| Each node downloads the archive itself (not built) | The only one that reaches the limit of one link per node. Nodes may lack the archive's URL and key, and a backup file has no such source |
| **Keep the log, and remove every wait and repeated step** | No new rule. The leader's link carries four copies, and each disk writes the pages twice |

## What changed

| Change | Evidence |
|---|---|
| A backup of 64 MiB or more is staged while it arrives. Its trailer is verified before the last step, and the schema is checked on the staged pages | The check took 14 s of CPU time for 754 MB. For a backup with a valid checksum it could only warn or repair what the original cluster had served. Smaller backups keep it |
| 16 steps are in flight. The leader runs them in order of their offsets, and the sender repeats one that a leader refused as early | The replicated state still accepts only the next offset, so no hole can arise, and a leader of 0.5.0 needs no change |
| Steps are compressed only between nodes | On the leader they were encoded and decoded at once |
| Large changes are encoded on up to eight goroutines, and a dense new page skips the attempt at a patch | The proposer took 12% of the time of all nodes, 4.6% of it in such attempts |
| An urgent checkpoint keeps 1 MiB in the device's queue instead of waiting for each 256 KiB | Once the cache is full, the writer waited 42% of the time for the checkpoint, and that 34% for the device. Into one node with 900 MiB, nine runs each took 2.0 to 2.5 s against 2.3 to 3.0 |
| Dirty pages are limited to a third of the free space | A load of 26 GB kept 8 GB dirty in a cache of 20 GB. They count as used space, so nodes with 9 GB free refused it |

The first three together took a backup of 754 MB into three nodes on four cores from 17.0 to 6.3 s. The fourth gave 6.1 s there, which is within the noise:
those cores are saturated, and a quarter of the time is the first touch of memory. It removes a serial step, and its own gain on a large machine is not measured.

The log spends 10% of the time on compressing pages that are already compressed, so we made it skip such records. That was wrong, and is reverted: the second pass saves a quarter.

| Encoding of 128 freight pages | Bytes a page | µs a page |
|---|---|---|
| S2 of each page, as in a changeset | 2,333 | 7.3 |
| S2 of those results, as in the log | 1,746 | 4.9 more |
| S2 of all at once | 1,806 | 7.0 |
| Zstandard of all at once | 1,311 | 26 |

A damaged backup now reaches the staging space before it is refused. Clients see no change, but it supersedes an earlier unfinished restore, and its pages
pass through the log and the archive. A backup without a trailer is read back from the staged pages and imported like a foreign file.
A backup that does not fit is refused only once the disks reach their reserve, because its stored size is unknown in advance: 57% for the freight data, and almost nothing for zeros.

Freeing the 9 GB of an aborted load at once stalled every log for 9 s on volumes that discard. An urgent checkpoint now frees at most four segments more than it has written. That has only a unit test.

## Where the time goes

Single runs.

| Input and cluster | Time | Rate | Limit |
|---|---|---|---|
| Backup of 1.13 GB, five nodes on one 32-core machine | 3.6 s | 313 MB/s | 1.2 s: five copies of 0.67 GB at 2.9 GB/s |
| Backup of 754 MB, three nodes on four cores, through a follower | 9.0 s against 6.3 | | JSON and base64 between the nodes |
| The same state from an archive, `--memory-mib 600` | 5.4 s | 140 MB/s | About 1 s of it rebuilds the state, before the upload starts |
| The same as a foreign file | 14.3 s | 53 MB/s | Its longest check, of one table and its index, takes 4.7 s on one thread |

On the 32-core machine the nodes used 10 cores. Each spent 1.4 s on the first touch of its cache's memory, on one thread.

A leader that was killed in the middle cost 3 s, and the restore finished on its successor.

## Remaining work

**The target of twice the limit is missed**: three times on one machine, and nothing is measured on separate machines.

1. Measure the full size. By calculation the leader sends four times 15 GB, which takes 150 s at 400 MB/s, where a replacement's limit is 37 s. Only followers that relay
   entries, or nodes that each read the archive, can remove that factor. Sending the log's compressed records would save a quarter.
2. A restore from the archive rebuilds the whole state before its upload starts, and uploads it uncompressed.
3. A foreign file is still spooled, and one table is checked on one thread. Replicating it during its check would save about a third.
