# suspects-7

- Finder: a model tester (suspects).
- Symptom: A keyed retry reports a later `raft_index` than its write.
- Cause: The record of a key holds no index, which is unknown when the record is written.
- Fix: None was implemented. The index is assigned after the record is sealed, and the batches that a crashed leader wrote last, whose answers are the ones that get lost, have no later batch that could record it. An index in the leader's memory would be right only without a leader change, and omitting `raft_index` from a retry would break programs that read it. A fix needs every node to index the keys of each applied entry.
- Test: `TestKeyedRetryReportsTheIndexOfItsWrite` (expected failure)
- Cost: None known.
- Open: The `raft_index` of a keyed retry is only an upper bound; do not derive `restore --index` from it. `TestKeyedRetryReportsTheIndexOfItsWrite` shows it.
