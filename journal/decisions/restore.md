# A restore streams through the log

Status: current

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

### Between machines

Five servers of 8 cores, whose hosts withheld up to 3.6 cores. One connection carried 86 to 95 MB/s, and one machine sent 368 MB/s to four others. Single runs.

| Input | Upload | Entries | Rate | The leader sent | What limited it |
|---|---|---|---|---|---|
| 3.0 GB | Plain | S2 | 85 MB/s | 190–230 MB/s | The upload's one connection; the leader had 5 idle cores |
| 3.0 GB | Plain | Bundles | 79 MB/s | 80–150 MB/s | The same |
| **25.2 GB** | **Zstandard** | **Bundles** | **197 MB/s, 128 s** | 310–360 MB/s in half of the periods | The leader's link, and pauses whose cause is not attributed |

We had expected the leader's link to be the limit, and built the bundles first. They gained nothing until the upload was compressed too.

- **The upload.** `quorate restore` sends frames of 1 MiB, which it compresses on all its cores, unless every member has a loopback address. The node accepts that for any input.
- **Bundles.** The leader compresses each share of 128 pages once for all followers, to 61%. That costs it 21 µs a page, and a follower nothing: its log no longer finds anything to compress.
  On four busy cores without a link it was 20% slower, so it needs remote peers and a processor load below 80%. The first rule, the member's *capacity*, switched it off exactly when the link was full.
- **A foreign file** in the engine's format is staged while it arrives, and its rows are checked on the staged pages: 11.1 s instead of 13.5 for 754 MB, and no uncompressed copy on the node.
  A file that fails is imported from the staged pages, which repairs it or reports its damage as before.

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

**The target of twice the limit is missed.** At the full size, the 128 s are 4.1 times a replacement's limit of 31 s, and 0.5.0 would have needed an extrapolated 930 s. On one machine it is three times.

**What stands in the way is the leader's link:** four copies of 8.8 GB need 95 s at 368 MB/s. The one connection of the upload needs 90 s too. So twice the limit needs all of these:

1. Followers that relay entries, or nodes that each read the archive. See the options above for their cost.
2. An upload, and a stream to each follower, on several connections.
3. A restore from the archive that streams while it rebuilds the state. That takes a fifth of its time.

None of these is a small change, and the first needs a new rule for replication, so release 0.6.0 has none of them.

Of a foreign file, one table is still checked on one thread. Through a follower, the steps are still JSON.

The run of 128 s forced the bundles on; the rule of 80% has not been timed. `TestBundledEntriesReachFollowersRestartsAndTheArchive` covers the bundles in a cluster. The test clusters have loopback addresses, so only unit tests cover the compressed upload.
Both were tried on real processes with other addresses, with killed leaders, the archive and the change feed.
