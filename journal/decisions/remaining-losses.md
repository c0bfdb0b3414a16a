# Why the remaining ways to lose or repeat a write remain

Status: current

Each argument names two runs that are equal for whoever must decide, one of which a promise requires to be served.

| Known issue | The run that must be served | Equal to it |
|---|---|---|
| [Old images on a majority](../bugs/core-1.md) | A power failure of all hosts | Images of that moment. [cluster-creation](cluster-creation.md) has the proof. The hour is a setting: a shorter one makes more power failures wait for an operator |
| [A restored memory](../bugs/core-3.md) | A pause of one voter, and a failure of the leader | A restore that no elector can contradict |
| [A replaced cluster that is cut off](../bugs/unreachable-fence.md) | An outage of the archive, for which no write waits | The same outage while an operator replaces the cluster. It receives the same messages in both. A lease on the archive would stop it in both, and so make the bucket a single point of failure |
| [A retry without a key](../bugs/query-12.md) | A client that means to run a statement twice | One that resends it |
| [A retry after its key's eviction](../bugs/query-10.md) | A new key | An evicted one, for any bounded table. A key with a time separates them, which needs the client's cooperation |
| [A retry in a restored cluster](../bugs/history10-6.md) | A new key, after the restore of a SQLite file or a dump | A key whose write that file holds. The file has no keys |
| [Damage to the archive beyond its parity](../bugs/core-9.md) | An intact archive, of which the leader reads 16 MiB every 25 s | A damaged one, until the sweep reaches the object. See [archive-periods](archive-periods.md#parity) |

No design removes a row. Two could be narrowed, and are not:

- **Damage to the archive.** A program that overwrites an object changes its size or time, which a listing could reveal. Damage in the store's media changes neither, so the row and its worst case would stay.
- **A retry in a restored cluster.** The argument covers SQLite files, dumps and every backup of an earlier release. Quorate's own backups and archives could carry keys, as follows.

## Keys without a time across a restore

A full table of 7.2 million keys with results of 14 bytes has 308 MiB of pages, or 184 MiB with zstd on each page. Adding them to an empty table takes the writer 2.8 s (one run, on a busy machine).
None of these designs was built, and the other figures are computed.

| Design | What it protects | What it costs |
|---|---|---|
| All keys in each backup and checkpoint | Restores of those | A table stores only hashes, so it cannot omit the timed keys and those of forwarding nodes. Every busy cluster pays: up to 308 MiB in each backup, however small its database, and the same through the log of the restored cluster. At the rated load a checkpoint follows 512 MiB of log, or 3.2 million writes, whose keys add 81 MiB: 16% more than that log. The keys also need a staging space. Loaded into the live table before a restore that then fails, they would acknowledge writes that the database lacks |
| The latest 25,000 keys, which fit into the last step of a restore | 3 s of writes at the rated load | The archive needs the keys' space all the same. Whether a retry is safe would depend on the load before the disaster |
| The keys from the archived log | Nothing reliably | A patch holds only the bytes that differ from the block's former content, which the archive lacks |
| Refuse unknown keys without a time after a restore, for the 15 minutes of the retention | Retries within that time, for every input | Every new write of such an application fails for 15 minutes after each restore, and a later retry still runs twice |
| Refuse the marks of the former cluster | Marked attempts | See [history10-6](../bugs/history10-6.md). `X-Quorate-Cluster-Id` already does it without a false refusal |

The first design is possible, so this is a choice and no proof. It protects only an application that already sends keys, and which gets the same protection, for every input, by putting 18 characters before them.
That protection had a hole, which this review found: [timed-key-archive](../bugs/timed-key-archive.md).

## Audit of these rules

A model that had written none of them checked each against its requirement, and ran the earlier reproducers at 5770a1e6.

| Reproducers | Result |
|---|---|
| A full log pipe (two cases), a full runtime directory, log damage on four nodes, `memory.high`, a page that is damaged everywhere | All six pass |
| Two clusters after "Every disk lost" | The replaced one accepted no write in 180 s |
| 150 of the 152 cases of release 0.4.0; two need npm | 142 pass |

The other eight, and two that failed later, show no new bug of the product. Each was run again at d7d341f5 or later, as it is and with the change in the last column.

| Case | Why it does not pass | It passes |
|---|---|---|
| [clients-18](../bugs/clients-18.md), one of the two with npm | It installs Knex's driver without the documented override | With the override |
| [inputs-12](../bugs/inputs-12.md) | The fix refuses its first insert | With the index that the error recommends: one row remains |
| [inputs-18](../bugs/inputs-18.md) | The batched statement now waits for the row lock, whose holder waits for that statement | With the statement on another thread: both updates take effect |
| [jobs-4](../bugs/jobs-4.md) | Its last case has the manual's former recipe, whose trigger deletes a parent under `ON DELETE CASCADE` | As its control. A test runs the present recipe |
| [jobs-11](../bugs/jobs-11.md) | The batched statement reads only its range of ten keys, and can end before it is listed | With a condition that needs a scan |
| [operations-8](../bugs/operations-8.md) | It follows the runbook's former steps | As its control, which has the present ones |
| [operations-4](../bugs/operations-4.md), since the audit | It changes one byte of an archived object, which the parity now repairs | With 2 MiB of changed bytes |
| [storage-4](../bugs/storage-4.md) | 800,000 changed rows now fit into memory | With twice as many |
| [suspects-4](../bugs/suspects-4.md) | The long write no longer locks its table | If it reads `sqlite_sequence`, so that it does |
| [suspects-5](../bugs/suspects-5.md) | `--bootstrap-expect` on loopback addresses stays allowed: [core-4](../bugs/core-4.md), a known issue | As its control, without the flag |

The audit found three bugs in the counters against a restored memory, which [old-images](old-images.md) describes.

Seeds 400000001 to 400100000 of the consensus simulator pass at 1cd1facd, with 405,118 disk losses and 205,612 cold starts. A quarter of them exchange counters. No random seed restores a
memory, so only the scripts test that detection.

## Review before the release

A model read the changes since 0.5.0 in snapshot transfer, restore, replicas, the change feed and the upgrade, and tried each suspicion on real processes. Each bug lay where a rule met a path
that its tests did not take: [timed-key-archive](../bugs/timed-key-archive.md), [abandoned-replica](../bugs/abandoned-replica.md), [abandoned-snapshot](../bugs/abandoned-snapshot.md) and [feed-timelines](../bugs/feed-timelines.md).
Three of them needed a disk that had outlived a rollback, which no random seed of the simulator has. That is the place to search next.

| Random runs on real processes | Checked | Result |
|---|---|---|
| Six nodes in two regions, two of six runs upgraded from 0.5.0: 17 promotions and 21 switchovers, with kills, reboots, wipes and images | Reads, each write once, a mirror of the feed, the archive | No violation |
| Six runs of 14 faults between 0.5.0 and 0.6.0 in both directions, including images restored in place on a majority | Each write once, the refusal of the images, the archive | No violation |
| A timed key through 19 combinations of protocol, database and kind of write, after a restore of a backup and of the archive | No second effect | All refused |

## Checks of the release candidate

All ran at d8fe4dc1.

| Check | Result |
|---|---|
| The 152 cases of release 0.4.0 | 143 pass. The other nine are those of the table above without jobs-11, and each passes with its change |
| Twelve runs of the reproducers for slow, partitioned and damaged nodes, and batched statements under faults for 60 s | All pass |
| Two clusters after "Every disk lost" | The replaced one accepted no write in 180 s |
| Three failures of a batched `UPDATE` | The script stops at the paused job, which it does not expect. Changed to resume that, it increments each row once with a key. Without one (run at 4408cbe7), a client that resends after its node's crash increments twice: [query-12](../bugs/query-12.md) |
| Seeds 600000001 to 600100000 of the simulator | No failure, with 403,978 disk losses and 205,710 cold starts, in 6.5 minutes on 8 cores |
| Releases 0.1.0 to 0.5.0, each as a killed standalone node, three stopped nodes and three after a reboot, with 20,000 rows | Every data directory opens with its idempotency key, and every backup is restored. From 0.3.0 on, so is the archive: its latest state and a time, before and after the upgrade |
