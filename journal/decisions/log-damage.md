# A database replaces damaged log entries

Status: current

## Problem

Any unreadable log entry erased the node's lineage, even if the leader only read it for a follower and its checkpoint had long covered it. The next leader served
the same follower and met its own damage. With one wrong bit on each of four nodes, in four different entries, the cluster stopped until `quorate recover` (gray-3).
Nothing read old entries, so such damage could accumulate.

## Options

| Option | Verdict |
|---|---|
| Fetch the entry from a peer and rewrite the record | A record is a compressed group in a hash chain, and each node groups entries differently. A repair would need a side file of patched entries, which every reader and the recovery must consult. It keeps only the log before the damage, which peers still have |
| Compact past the damage if the checkpoint covers it | Three lines, and it passed the reproducer. It leaves out unapplied entries, restarts, and the active segment |
| That, completed (chosen) | The log's summary has the terms, views and last index, so an entry's data matters only to a database. A committed entry is replaced by the node's own next checkpoint, or by a snapshot, which sends only the pages that differ |

The completed rule has four more parts:

- A start tolerates a damaged or missing older segment whose entries are all committed. It used to erase the lineage for damage at a segment's ends.
- A start replays the whole newest segment, so damage there would still cost the lineage. A finding therefore seals that segment at once.
- The scrub evicts each segment from the kernel's cache first. An idle node's log would otherwise be verified from memory until the power failure that needs it.
- EIO counts as damage, as it does for pages.

An entry that may be uncommitted still costs the lineage. The first draft kept voting by it. The simulator's schedule "damaged entry that may be uncommitted" shows why that is
wrong: the node has the newest log, wins or vetoes each election, and can give the entry to nobody.

Compacting to the damage at once, without waiting for a snapshot, would have needed no new state. It would also destroy readable entries that the node has not applied.

## Costs and limits

- A follower that needs a discarded entry takes a snapshot, after waiting up to one checkpoint interval.
- If every member has discarded an entry that the archive lacks, a new history begins.
- Damage in the newest segment that a start finds before the scrub still costs the lineage, and on a majority it needs `quorate recover`. The start cannot know what the
  unreadable group did to the term, the vote or the views. Sealing at each checkpoint would cost an idle node a segment each time. A summary at the end of the
  segment, from which a start could continue, would close this.
- `quorate recover` still reads only the log before the first damage.

## Tests

`TestLogDamage` with three mutations, and the random fault `damageOldEntry`, which is outside the fault budget and so can hit every node. On real processes,
`test/cluster/log_damage_test.go`.
