# Who may write a history

Status: current

From cluster version 6 on, [cursors](archive-periods.md) replace the evidence in memory and in `members`.

## Problem

A model-written review of 0.3.0 started a clone of three disks with the original's `--archive-url`. The clone had the
same cluster ID and the same log, so it passed the only check, and appended to the original's history. `restore`
returned the clone's rows, and `verify` passed. The same review found three ways in which an archive could not restore
while its status was healthy: a deleted base object, an unmounted directory, and reimaging during an outage.

## Options for ownership

Only the last was built.

| Option | Objection |
|---|---|
| A fencing token, claimed with a conditional write | It admits one writer, but not the right one. The clone claims last, so it takes the original's history and the original is fenced out |
| A lease: wait until the head is silent, then claim | Every leader change waits, which breaks the 2 s target, and a stall of the original admits the clone |
| A random branch ID in the replicated state, redrawn at each cold start | It needs a new record, and 0.3.0 would not redraw it during an upgrade |
| Evidence that no disk image holds | A reboot of every host looks like a clone, and costs a full checkpoint |

The evidence is the history's name, which each process learns from its leader and keeps in memory, or the process's
incarnation in the history's `members` object. The first covers an upgrade and an outage in which every node is
replaced. The second covers a restart of every process. It is a separate object because 0.3.0 takes a head with
further fields for damage. A leader without evidence begins a history under a random name.

A clone with the hosts' memory has the evidence too. Each leader therefore lists the new segments every 5 s, and leaves
a history that contradicts its log. If the original dies in those seconds without having written the same indexes,
the clone's entries stay unnoticed; the clone then cannot be told from a restarted original.

## Failures

- `members` first listed only those that had reported to the leader, to exclude the original's standbys from a clone's
  list. A cluster that restarted within 250 ms of its bootstrap then began a needless history. Slots now always count.
- Two memory clones both left their history, and the second continued the first one's new branch: it had the same
  incarnation, and a history without segments had no entry to compare. The restore failed on a page hash. A process now
  keeps to the branch that it knows, and a history stores the fingerprint of its start entry.
- In the rolling upgrade, a node led less than 250 ms after its start. It had no report yet, and 0.3.0 writes no `members`,
  so it began a branch. Asking the other voters once it could execute was too late, because they had adopted its empty
  status by then. A voter now asks at its start, and none adopts a status without a history.
- The first clone test hung: without another secret, the copies found the original and waited as duplicates.

## A foreign segment below the head

The clone test failed once in CI for a clone with the hosts' memory. Both clusters had stored entry 5. The original left the
history, but the clone stayed in it, and `restore` refused its latest state. Each check listed only the segments after the head
of the previous check, so the cluster with the longer log could miss the other's segment for good. The test usually passed
because the first check starts at the index that the inspection goroutine reads at its start, normally 4. If the first upload
finishes before that read, the index is above 5. A temporary delay of 700 ms before the read reproduced the failure in 2 of 2
runs, and in 0 of 2 after the change.

| Option | Objection |
|---|---|
| Read the index before the goroutines start | It fixes that order only. A segment that arrives after the first check is still missed |
| List each index in several consecutive checks | A leader change or a failed request resets the range |
| List the whole log | Up to 1,200 requests for a week, computed |
| List from the start of the latest checkpoint (built) | Up to 8 more listing requests every 25 s, computed, and one more read of the checkpoint |

That range is what a restore of the latest state reads. The leader compares it in its first check, in every fifth, and before it
reports a new conflict. `TestInspectionFindsForeignSegmentBelowTheHead` failed for all three before the change.

A clone with the hosts' memory can still add segments to the shared history, whose states from the first contradiction on
`restore` refuses. Preventing that takes a conditional write of each segment under a name that both writers would choose, which
is another format. The leader also cannot compare an entry that every member has compacted.

## Histories that cannot be compared

A leader that could not compare the archive's last entry named that history as its predecessor all the same. After a rollback
that includes the hosts' memory, `restore` then chose the fork by itself, and retention would delete the only copy of the lost
writes. The review had found this for a compacted log. A damaged last segment did the same, and by reading, so did a history with a
checkpoint and no segment. `TestHistoryThatCannotBeComparedAfterARollbackIsNotContinued` failed for the first two.

Never naming such a predecessor is safe, but every long outage would then end in a week of alarms and an ambiguous `restore`.
The leader therefore accepts one other proof: its process, or a leader that it followed, uploaded that very entry. A rollback to
before the upload also rolls back that knowledge. Without it, the leader begins a branch and raises the alarm. That is a false
alarm if every process restarted during an outage longer than the log.

## Damage

Listing all page objects would take up to 1,000 requests for 50 GB (6,400 chunks, 168 checkpoints), and one request for
each needed object 12,800. The inspection lists from just before the next name that it needs, which costs no more than
the smaller of the two. These numbers are computed. A listing does not show a changed byte, and reading 50 GB a minute is not
affordable, so each inspection reads a random 16 MiB. A large archive still needs `archive verify` for that.

A missing root directory is now an error. A marker file was the alternative, but an unmounted share and a new archive
both lack it.

A node that starts from a snapshot copies the unarchived entries from its peers into an unlinked file. Sending it an
older snapshot instead would have made every replacement during an outage replay up to 1 GiB before it votes.

## S3

Uploads carry `Content-MD5`, which Object Lock requires. The listing timeout applies to each page instead of the whole
directory. The head is still replaced twice a second when idle: writing it less often would save up to $26 a month, but
`restore --time` could not vouch for the last seconds before a loss. Delete markers need a lifecycle rule.
