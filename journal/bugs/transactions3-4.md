# transactions3-4: a key was generated twice after a long call on a former leader

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** A transaction read a portal on the former leader for 80 s. The new leader gave its key to another row, and after a second leader change it committed.
- **Cause:** The fix of [transactions-5](transactions-5.md) refused a late resumption only after a loss of contact.
- **Fix:** It is also refused if a term began after the transaction's last answered call started, and over a minute ago.
- **Test:** `TestTransactionThatMissedATermLongAgoMayHaveLostItsRowids` (internal/node/router).
- **Cost:** A writing transaction conflicts if one of its calls spans two leader changes that are over a minute apart.
