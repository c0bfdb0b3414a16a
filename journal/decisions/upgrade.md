# Opening the data of 0.1.0 and 0.2.0

Status: current

## Problem

A killed node's log ends with SQL text that no checkpoint covers. Patches need byte-equal pages on every node,
and the nodes' checkpoints are at different indexes.

## Options

| Option | Result |
|---|---|
| Each node replays its whole log offline at start | Wrong. The tail may be uncommitted, and only the next election decides that |
| The leader replays, and every follower takes a snapshot | Correct, but the cluster has no spare copy meanwhile, and each follower reads all of its data |
| Each node replays old entries as they commit, and the first leader converts the system pages in an ordinary changeset | Chosen |

Only the SQLite database must come out byte-equal. The conversion truncates and rewrites the other spaces, so
`node/upgrade` need not imitate how 0.2.0 laid out its history records. The test builds both released commits,
kills a cluster whose three nodes must replay none, half and all of the log, and then requires equal digests,
no snapshot, and the first results under the old keys.

## Being sure of an outcome

0.2.0 rolled back a write that exceeded its work limit, and the meters are gone. The replay estimates the old
work from steps, allocations and function arguments, and gives up at an eighth of the old limit. It also gives up
at statements that 0.2.0 refused and this release accepts.

Giving up halfway would be too late: another node may by then have appended a changeset that 0.2.0 cannot read.
So each node first replays its whole tail at start and discards the result. An entry that arrives later from a
peer and is uncertain causes a snapshot instead. For the same reason a node writes no checkpoint until the
conversion has committed.

The replay shares `sql/session` with current code, so a later change there can alter an old entry's result. A
frozen copy would have cost about 1,200 lines. The test with the released binaries is the guard.

## Later upgrades

The cluster version is simply the highest entry format that has committed. Members report what they support, and
the leader uses a newer format once all have. No second format exists yet, so the test builds a binary with the
tag `nextformat`, which differs only in that number.
