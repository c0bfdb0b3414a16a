# suspects-7

- Finder: a model tester (suspects).
- Symptom: A keyed retry reports a later `raft_index` than its write.
- Cause: The record of a key holds no index, which is unknown when the record is written.
- Fix: None was tried.
- Test: `TestKeyedRetryReportsTheIndexOfItsWrite` (expected failure)
- Cost: None known.
- Open: The `raft_index` of a keyed retry is only an upper bound; do not derive `restore --index` from it. `TestKeyedRetryReportsTheIndexOfItsWrite` shows it.
