# bulk-1: a large COPY did not lock the parents of its rows

Status: closed

- **Finder:** a model's review of [loads](../decisions/bulk-work.md), and the model that wrote the fix.
- **Symptom:** after a `COPY` of over 4 MiB into an empty table in an open transaction, another connection could delete a parent row, and the `COMMIT` failed with 40001. The other order was worse, and the review had missed it: a `COPY` did not wait for an open deletion of a parent, both committed, and 3,000 rows had no parent.
- **Cause:** the table takes over finished pages, so no row passed through the hook that takes key-share locks. A commit at read committed applies its rows without checking foreign keys.
- **Fix:** the statement reads the distinct values of each foreign key and locks them. Beyond half of the limit on locks, it locks the parent table against writes.
- **Tests:** `TestLargeCopyInATransactionLocksItsParents`, `TestLargeCopyWaitsForTheDeletionOfAParent`.
