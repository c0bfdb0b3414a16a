# suspects-7: a keyed retry reported a later `raft_index` than its write

Status: closed

- **Finder:** a model tester (suspects).
- **Symptom:** `restore --index` just below the reported index still contained the write.
- **Cause:** The retry got the index of the batch that answered it. The record of a key held no index, which is unknown when the record is written.
- **Fix:** The record holds the number of its changeset, which the writer does know. Every node maps those numbers to log indexes while it applies entries, and keeps the map in the metadata of each version. It therefore survives leader changes, restarts and snapshots. Consecutive entries share one pair, so only an election, a view or a changeset of several entries adds one.
- **Test:** `TestKeyedRetryReportsTheIndexOfItsWrite`, `TestKeyedRetryReportsItsIndexAfterRestartsAndLeaderChanges` (internal/node) and `TestIndexRunsGiveTheExactIndexOrNone` (internal/node/statemachine).
- **Cost:** 6 bytes for each key, and up to 4 KiB of metadata. Both formats start with cluster version 4; a key from before still gives an upper bound. The map keeps at least 400 pairs, and an older key gives 0.
- **Notes:** It was first thought that every node would have to index the keys of each entry. Storing the map in a later batch fails for the last batches of a crashed leader, whose answers are the ones that get lost.
