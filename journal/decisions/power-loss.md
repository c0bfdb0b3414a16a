# Power loss of all nodes

Status: current

## Questions

The fault harness kills processes, so the kernel still writes their unsynced data. The last real power loss was [three of them](separate-machines.md) on an early
build, before PostgreSQL databases, bulk loads, the change feed and resumable transfers. Only machines whose unsynced writes can be dropped answer:

1. Does a power loss of all five nodes lose an acknowledged write, also during a replacement, a `COPY` or an index build?
2. Do the change feed and the archive continue through it without a gap or a repetition?

Five servers of 2 cores and one client are enough. The same cluster has the nine machines of the [full size](where-the-time-goes.md), to time the final pacer, and machines for
[1,000 replacements](replacement.md#1000-replacements), which would take hours on the cores that are free locally.

## Method

A model-written client on a sixth machine ran this in the database `quorate` and in a PostgreSQL database at once. It is not in the repository, because it needs such machines.

| Load | Check |
|---|---|
| 32 writers. A transaction inserts two rows and increments a counter: through the Go client with retries, as an interactive transaction, or as a batch | Each acknowledged one is stored, every other one wholly or not at all, and each counter equals its rows |
| Consecutive loads of 150,000 rows, by `COPY` and by `/db/import` | After the next outage, an acknowledged load has its count and sum, and an interrupted one has those or no row |
| Consecutive index builds on the writers' table, retried under their key | An acknowledged index survives the next outage and counts the table's rows. Finally, `integrity_check` and `quorate verify` pass |
| A consumer of the change feed | No row twice, no half transaction, no refused position, and finally the table's rows |
| An archive in SeaweedFS, on the client's machine | `archive verify` passes. The latest state has every acknowledged write. The states of three earlier times have those acknowledged 0.2 s before, and none sent 0.2 s after |

All five servers lost power every 5 to 14 s, and started a second later. Two of three starts deleted the continuity tokens, as a reboot does. The third kept them, which
checks that no token claims more than its disk holds. After every second start, one server wiped itself whenever all were ready. The tool drops whole blocks of 4 KiB, so no block was torn.

**The check can fail.** A build without the log's `fdatasync` lost 358 acknowledged transactions in one power loss, and the feed refused the consumer's position.

## Results

| Build | Power losses | During a replacement; a load; an index build | Acknowledged transactions | Lost or partial | Longest gap between writes |
|---|---|---|---|---|---|
| e6639813 | 40 | 16; about 33; about 30, in each database | 216,929 and 210,535 | 0 | 3.0 s, with a median of 2.0 |
| **d8fe4dc1, the release candidate** | 41 | 17; about 35; about 28 | 258,378 and 241,236 | 0 | 2.5 s, with a median of 1.7 |

Every other check passed too, and no process exited by itself. The gap includes the second without power. One receiver resumed 35,328 of its 73,951 pages after the loss.
The counts of loads include those that a wipe interrupted. The data was under 1 GB; the full size had no power loss.
