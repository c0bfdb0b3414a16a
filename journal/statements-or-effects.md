# Replicating statements or their effects

## Problem

With statements in the log, all five nodes run the SQL, a learner replays no faster than one writer, and apply must be deterministic. With effects in the log, only the leader runs it, but the entries are larger and the leader holds uncommitted pages.

## Experiment

Commit 1f77b56 has both designs in `internal/experiment/effects`, and commit d6d89a1 has the page store hook that it needs. One process holds a leader, four followers and a learner with the production engine and page store. Entries cross loopback TCP and reach the production log with fdatasync.

- **Statements:** the leader logs each request. Every node runs it after a majority has stored it.
- **Effects:** the leader runs a batch, compares each written page with its previous content and logs the differing byte ranges as one entry. It starts the next batch before that entry commits. Followers only patch pages.

After each case the learner replays the leader's log, and the pages of all six stores must be equal.

The experiment omits client sockets, elections, checkpoints and idempotency keys. It also omits work that only effects need: hiding uncommitted versions from readers, undoing them when the leader is deposed, and splitting a delta that exceeds the size limit of an entry.
