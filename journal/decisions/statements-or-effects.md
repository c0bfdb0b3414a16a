# Replicating statements or their effects

Status: superseded

## Problem

With statements in the log, all five nodes run the SQL, a learner replays no faster than one writer, and apply must be deterministic. With effects in the log, only the leader runs it, but the entries are larger and the leader holds uncommitted pages.

## Experiment

Commit 1f77b56 has both designs in `internal/experiment/effects`, and commit d6d89a1 has the page store hook that it needs. One process holds a leader, four followers and a learner with the production engine and page store. Entries cross loopback TCP and reach the production log with fdatasync.

- **Statements:** the leader logs each request. Every node runs it after a majority has stored it.
- **Effects:** the leader runs a batch, compares each written page with its previous content and logs the differing byte ranges as one entry. It starts the next batch before that entry commits. Followers only patch pages.

After each case the learner replays the leader's log, and the pages of all six stores must be equal.

The experiment omits client sockets, elections, checkpoints and idempotency keys. It also omits work that only effects need: hiding uncommitted versions from readers, undoing them when the leader is deposed, and splitting a delta that exceeds the size limit of an entry.

## Results

One run on 32 cores, 500,000 shipments, 1.5 s for each case. Commit 0c6c0f2 removed the experiment.

| Load | Design | Transactions/s | p99 ms | Leader apply µs | Follower apply µs | Log bytes | Network bytes | Replay/s |
|---|---|---|---|---|---|---|---|---|
| Skewed, saturated | Statements | 80,900 | 34 | 11.6 | 12.1 | 53 | 238 | 104,000 |
| | Effects | 43,500 | 55 | 21.9 | 3.7 | 337 | 560 | 231,000 |
| Uniform, saturated | Statements | 63,800 | 63 | 15.3 | 17.3 | 51 | 238 | 47,000 |
| | Effects | 42,600 | 64 | 22.7 | 4.8 | 593 | 945 | 182,000 |
| Skewed, rated | Statements | 7,994 | 8.5 | 36.8 | 33.7 | 135 | 238 | 56,000 |
| | Effects | 7,996 | 4.0 | 52.8 | 8.9 | 591 | 726 | 236,000 |
| Uniform, rated | Statements | 7,981 | 13.8 | 47.0 | 44.8 | 117 | 238 | 24,000 |
| | Effects | 7,996 | 12.1 | 55.8 | 8.5 | 785 | 1,021 | 147,000 |

CPU and bytes are for one transaction and one follower. One bulk UPDATE logged 153 bytes as a statement and 2.0 MB as effects. The p99 of so short a run on a shared host is noise.

## Decision

Statements stay. Computing deltas loads the one thread that limits write throughput, and the log grows four to twelve times on a disk that is already the scarce resource. Effects win on followers, which need a quarter of the CPU, and on replay, which is two to six times faster. They would also make determinism unnecessary. They deserve another trial if the deltas can be computed off the writer's thread, which we did not try.

Release 0.3.0 made that trial and reversed the decision: see [page-patches.md](page-patches.md).
