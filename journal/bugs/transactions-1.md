# transactions-1

Status: closed

- Finder: a model tester (transactions).
- Symptom: An upsert that had updated inserted at commit, without a conflict.
- Cause: A rowid of 0 meant "not reported".
- Fix: A libSQL commit validates a `last_insert_rowid` of 0. Check counts derived from that value.
- Test: `TestCommitValidatesALastInsertRowidOfZero`
- Cost: None known.
