# Timelines, a log's age and counters bound the harm of old images

Status: current

[core-1](../bugs/core-1.md) and [core-3](../bugs/core-3.md) prove that no protocol detects every restore: old images on every host equal a power failure, and a restored
memory equals a pause. Three rules remove what is outside those proofs.

## A cold start from old logs waits

An idle leader appends a no-op with its time each minute; a busy one's changesets have it. A process whose log ended over an hour before **its start** begins no
cold start until some process answers its probe with a confirmation. A process confirms if its own log is recent, its log has caught up with a leader's commit index, the archive has a history
of the cluster, or an operator ran `quorate resume` on it.

| Rejected | Why |
|---|---|
| Each old log objects | A node that was down for a day would block an ordinary power failure. The winner's log is at least as new as any voter's, so one recent log suffices |
| The age at the election | Nodes that restart at once and wait two hours for a dead host are no images |
| Any process that has had a leader confirms | That was the first rule. A learner in the middle of its snapshot has an empty log, so it confirmed old images and could not object to them |
| An empty changeset as the record | It passes through the writer and appears among the archive's changes |
| A flag instead of a command | It needs a restart, and stays in start scripts |

A clock that is ahead causes only a wait. One that is behind disables the rule. Clusters with `--bootstrap-expect`, which now means loopback, are exempt.

## Timelines

Each cold start puts a random ID into the view that binds the new incarnations. A probe reply carries the sender's committed timeline, and the candidate treats it as
an objection if its own view lacks it. Within the fault budget the order of the logs gives the same objection, so the rule cannot cause a false refusal.

- The candidate checks, not the voter, so that no list travels: the reply has unused integers, which 0.5.0 ignores.
- A view that reverts a cold start keeps its timeline. A follower may know the reverted view as committed, and would object for good.
- A view lists 32 timelines. One from before those counts as contained.
- The first schedule passed without the rule: followers refuse to overwrite committed entries, so the returning disk won the election and committed nothing. The displacement needs a
  compacted log on that disk, and then happens through a snapshot.

## Counters

Each process keeps a counter for each other member, and sends it in the health messages. The member echoes the highest value in health messages, probes, votes,
their replies and acknowledgements. An echo above the counter erases the lineage before the message counts.

A counter that follows time, as first proposed, catches up with the echo if the restored node runs alone for as long as it lost. So does one counter for all peers, through
a peer that was cut off. A counter for each pair that advances only on its own echo never does. Its random ID makes a lost counter harmless.

The first version kept the counters in the process, so a restart of the restored node, or of its only elector, hid the restore. Both directions now go to a file in tmpfs, at
most once for each health message.

| Location | Verdict |
|---|---|
| In the token | The shutdown record truncates that file, and the log's writer holds its mutex |
| In the host mark | A process can get another mark number at its next start, and would then read outdated values and erase itself |
| A file beside the token (chosen) | The token's lock covers it. If a write fails, the counter does not advance, so a full tmpfs detects less and blames nobody |

A later review attacked the counters with restored leaders, moves and random faults, and found three bugs:

| Bug | Fix |
|---|---|
| A restored leader appends an entry under the term and index of one that it had replicated. The next leader takes it for its own, and the node applies it: before the first echo, or after the erasure, which kept the log | Appends and heartbeats carry the echo, and the erasure discards what is not known to be committed |
| It gives that entry to a follower that lacks the true one | An append carries the counter, and one below that of the last health message is ignored. Both share an ordered connection |
| Counters were attached by address. After two members exchanged addresses, one got the other's, and its own stood still | They follow the recipient's incarnation |

Wiping the restored node would have fixed the first too, but a restore of all machines would then wipe them all. No random seed had ever sent a health message; a quarter do now, and show that crashes,
clones and moves blame nobody.

What remains is the case of [core-3](../bugs/core-3.md)'s proof: no elector knows anything from after the snapshot.

The simulator restores a memory by copying the `Core`. No real snapshot of a virtual machine was tested.

## Tests

`TestOldImages` with eleven mutations; `test/archive/long_outage_test.go` on real processes.
