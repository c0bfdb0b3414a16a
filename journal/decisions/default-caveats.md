# Caveats on identity, backup and access

Status: current

A model-written review listed the places where the manual of 0.3.0 excused harm under default settings.

## Fixed

| Caveat | Fix | Other options |
|---|---|---|
| Reimaging every host at once, without an archive, forms an empty cluster | Empty nodes wait for `quorate init` | See [creating a cluster](cluster-creation.md) |
| After `--discard-cluster`, the empty database serves before the restore | A node with the flag refuses writes while the schema has its initial version. An application can no longer run its migrations and issue invoice 1 again | A replicated "awaits restore" record would race with the first client. Reads find no table, and `restore` needs them |
| Every local account administers a loopback node, also after a restore that lost the users | Without users, the listeners accept only the node's account and root | A generated password would end the start without setup. Finding a socket's owner took 8.3 ms from `/proc/net/tcp` and 17 µs by netlink (50 calls each, busy host), so the file is only the fallback |
| A rollback that the archive detects merely starts another history | The status, the metric and the log name the history with the missing writes | Refusing to serve would help only if every cold start waited for the store, and would block a deliberate rollback or clone |
| An idle cluster's deleted rows never expire | A checkpoint with deltas is rewritten after one retention period. The last log segment is reduced to a fingerprint | |

## No design can fix these

- **Old images on every host, and snapshots with memory.** The nodes are in a state in which they once were, bit for bit,
  and in that state they had to serve. Only a witness outside the images can know more. The archive is one.
  [Creating a cluster](cluster-creation.md#what-no-design-can-detect) has the arguments.
- **No backup by default.** A backup needs a place that outlasts the hosts, and only the operator knows one.
- **No encryption of disks or the archive by default.** A generated key that is stored on the hosts protects no disk, and is lost
  in the very event for which the archive exists. A key derived from the cluster secret would make each rotation destroy the
  backups. The operator must keep a key, so the operator must supply it.
- **Histories of other cluster IDs never expire.** Nothing shows whether one was restored in full. Deleting it by default would be the data loss.

## Password guessing

This was first left, because a lockout lets anyone who knows a user name stop an application.

| Option | Objection |
|---|---|
| Lock the user | That one |
| Delay the answer to a wrong password | A guesser need not wait, because silence is the answer |
| Limit all logins | 2,000 valid reconnects would wait |
| Limit failures for each address and user | Behind a proxy or NAT, a stranger has the application's address |
| Refuse weak passwords | It breaks scripts, and protects no existing user |
| **Limit failures for each address and user, but always accept a strong password** | Chosen |

One case remains, and no design can remove it: a weak password, and a guesser at the same address. The node can tell the two apart
only by checking the password, so it either checks without bound or sometimes refuses the valid client. The limit is not
shared between addresses, because a stranger with several could then lock out every new host. SCRAM never shows the password, so
its strength is recorded when it is set. That record repeats the verifier, so a change by a 0.3.0 leader invalidates it.

## Audit records

A record followed its operation and was not synced. Each operation now has a synced record before it starts, and a login waits
for its own. Standard error cannot be synced, so by default there is also a bounded file in the data directory. Replicating
the records would make each login a write. Concurrent records share a sync: 500 simulated clients, with two records each,
waited for at most four.

Refusing an operation whose record cannot be synced was rejected: the operator could not log in to move the leadership off a stalled
disk. The wait ends after 100 ms for a login and 2 s otherwise, and a stall of 2 s raises an alert. Only a power loss during such a stall loses that
record. Failed logins and refusals do not wait, because they have no effect.
