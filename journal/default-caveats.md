# Caveats on identity, backup and access

A model-written review listed the places where the manual of 0.3.0 excused harm under default settings.

## Fixed

| Caveat | Fix | Other options |
|---|---|---|
| Reimaging every host at once, without an archive, forms an empty cluster | Empty nodes wait for `quorate init` | See [creating a cluster](cluster-creation.md) |
| After `--discard-cluster`, the empty database serves before the restore | A node with the flag refuses writes while the schema has its initial version. An application can no longer run its migrations and issue invoice 1 again | A replicated "awaits restore" record would race with the first client. Reads find no table, and `restore` needs them |
| Every local account administers a loopback node, also after a restore that lost the users | Without users, the listeners accept only the node's account and root | A generated password would end the start without setup. Finding a socket's owner took 8.3 ms from `/proc/net/tcp` and 17 µs by netlink (50 calls each, busy host), so the file is only the fallback |
| A rollback that the archive detects merely starts another history | The status, the metric and the log name the history with the missing writes | Refusing to serve would help only if every cold start waited for the store, and would block a deliberate rollback or clone |
| An idle cluster's deleted rows never expire | A checkpoint with deltas is rewritten after one retention period. The last log segment stays | |

## No design can fix these

- **Old images on every host, and snapshots with memory.** The nodes are in a state in which they once were, bit for bit,
  and in that state they had to serve. Only a witness outside the images can know more. The archive is one.
  [Creating a cluster](cluster-creation.md#what-no-design-can-detect) has the arguments.
- **No backup by default.** A backup needs a place that outlasts the hosts, and only the operator knows one.
- **No encryption of disks or the archive by default.** A generated key that is stored on the hosts protects no disk, and is lost
  in the very event for which the archive exists. A key derived from the cluster secret would make each rotation destroy the
  backups. The operator must keep a key, so the operator must supply it.
- **Histories of other cluster IDs never expire.** Nothing shows whether one was restored in full. Deleting it by default would be the data loss.

## Left by choice

- **No lockout.** It would let anyone who knows a user name stop an application.
- **A crash can lose an audit record.** Writing a record of intent first and syncing it would fix that for a file, but not for
  the default, standard error. It was not built.
