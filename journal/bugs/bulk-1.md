# bulk-1: a large COPY in a transaction does not lock the parents of its rows

Status: open

- **Finder:** a model's review of [loads](../decisions/bulk-work.md).
- **Symptom:** after a `COPY` of over 4 MiB in an open transaction, another connection can delete a parent row. PostgreSQL makes the `DELETE` wait. Here it succeeds, and the `COMMIT` fails with 40001. No row loses its parent.
- **Cause:** the table takes over finished pages, so no row passes through the hook that takes key-share locks. The foreign keys are checked again at the commit.
- **Rejected (not attempted):** a lock for each parent row, whose memory grows with the load. One shared lock on each parent table would bound it, and would block the deletion of other parents.
- **Test:** `TestKnownBugLargeCopyInATransactionDoesNotLockItsParents` (internal/protocol/pgwire) is an expected failure.
