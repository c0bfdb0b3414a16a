# Faults around the identity protocol

Status: current

A model-written trial of 0.2.0 as an operator broke no promise of the protocol, but found six ways to lose data or service beside it. Each has a test in `test/cluster`.

## Recovery forked a healthy cluster

`recover --url STOPPED_NODE` asked only that URL, found nobody, and made a second writable cluster. It now always adds the members stored in the data directory.

| Rule for demanding `--force` | Outcome |
|---|---|
| No other member answers | Kept, but insufficient: on the minority side of a partition, one member answers, without a leader |
| The members without an answer form a majority | Rejected: true of every real recovery, so operators would always pass the flag |
| The same, not counting addresses that refuse the connection | Kept. A refusal shows that no node runs there. It misses a majority that moved to new addresses and is also cut off |
| A majority still has its data | Kept. During an election no node reports a leader, which had passed for a lost quorum |

The runbook also said to wipe "every other node" after recovery, although the empty ones had become voters by then. The step now applies only to nodes with the old cluster ID.

## A standby was never ready

A restarted voter whose slot the standby had taken stayed at 503, so the documented loop hung. A second endpoint would have left existing scripts and probes broken. `/readyz` now passes on a caught-up standby, but only while all voters are in contact: otherwise the loop could stop the next voter before the slot's new holder is promoted.

## The runtime directory

- **Deleted token.** It is checked every 100 ms and at shutdown. Checking in `Persist` would close that window, but adds a path lookup to every commit. A kill inside the window counts as a reboot.
- **Owner.** Demanding mode 0700 would refuse `/dev/shm` itself and a memory-backed `emptyDir`. The rule is therefore: owned by this account or root, and sticky if world-writable.
- **Total wipe.** Tokens cannot show that a cluster existed, because an interrupted bootstrap leaves them too. A marker with the committed cluster ID can. The objection needed no protocol change: a bootstrap needs every process, so the objector runs as if without `--bootstrap-expect`. The override names the lost cluster's ID, because a Boolean flag left on the command line would also accept the next loss. A reboot of every host removes the markers.

## Passwords without peer TLS

Any local account could join a loopback cluster and copy it. Refusing `user add` without a secret would break documented use, and would not protect existing clusters. Deriving peer TLS from the admin password does not cover users added later. Instead each side looks up the owner of the other socket in `/proc/net/tcp`, and accepts its own account and root, which can read the data directory anyway. A closed socket is listed under user 0, so an entry without an inode is ignored.
