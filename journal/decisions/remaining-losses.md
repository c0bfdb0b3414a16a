# Why the remaining ways to lose or repeat a write remain

Status: current

Each argument names two runs that are equal for whoever must decide, one of which a promise requires to be served.

| Known issue | The run that must be served | Equal to it |
|---|---|---|
| [Old images on a majority](../bugs/core-1.md) | A power failure of all hosts | Images of that moment. [cluster-creation](cluster-creation.md) has the proof. The hour is a setting: a shorter one makes more power failures wait for an operator |
| [A restored memory](../bugs/core-3.md) | A pause of one voter, and a failure of the leader | A restore that no elector can contradict |
| A replaced cluster that is cut off | An outage of the archive, for which no write waits | The same outage while an operator replaces the cluster. It receives the same messages in both. A lease on the archive would stop it in both, and so make the bucket a single point of failure |
| [A retry without a key](../bugs/query-12.md) | A client that means to run a statement twice | One that resends it |
| [A retry after its key's eviction](../bugs/query-10.md) | A new key | An evicted one, for any bounded table. A key with a time separates them, which needs the client's cooperation |
| [A retry in a restored cluster](../bugs/history10-6.md) | A new key, after the restore of a SQLite file or a dump | A key whose write that file holds. The file has no keys |
| [Damage to the archive beyond its parity](../bugs/core-9.md) | An intact archive, of which the leader reads 16 MiB every 25 s | A damaged one, until the sweep reaches the object. See [archive-periods](archive-periods.md#parity) |

One row is narrower than its argument. Quorate's own backups and archives could carry the keys, which would protect a retry under a key without a time after such a restore. That is not built:
the keys take 280 MiB, change completely within minutes at the rated load, and so would be in every checkpoint, while timed keys give the same protection for 8 bytes. Our clients generate those.

## Audit of these rules

A model that had written none of them checked each against its requirement, and ran the earlier reproducers at 5770a1e6.

| Reproducers | Result |
|---|---|
| A full log pipe (two cases), a full runtime directory, log damage on four nodes, `memory.high`, a page that is damaged everywhere | All six pass |
| Two clusters after "Every disk lost" | The replaced one accepted no write in 180 s |
| 150 of the 152 cases of release 0.4.0; two need npm | 142 pass |
| Four of the other eight | They end in the same way with 0.5.0: two follow procedures that the manual has replaced, and two fail on the refusal or the wait that fixed their bug |
| Three more | They no longer reach their precondition: a table lock, a temporary file, or a visible batched job |
| The last | `--bootstrap-expect` on loopback addresses, which stays allowed |

It found three bugs in the counters against a restored memory, which [old-images](old-images.md) describes.

Seeds 400000001 to 400100000 of the consensus simulator pass at 1cd1facd, with 405,118 disk losses and 205,612 cold starts. A quarter of them exchange counters. No random seed restores a
memory, so only the scripts test that detection.
