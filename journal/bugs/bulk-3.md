# bulk-3: each parent row that follows a deferred violation scans the children

Status: open

- **Finder:** a model's review of [loads](../decisions/bulk-work.md).
- **Symptom:** a transaction stores 200,000 rows before their parents under a deferred foreign key. Inserting 1,001 parents then takes 23 s. It needs no `COPY`.
- **Cause:** SQLite counts deferred violations. While any is open, each new parent searches its children, which without an index on the foreign key reads their table. PostgreSQL checks each child once, at the commit.
- **Workaround:** index the foreign key, as Django does, or store the parents first.
- **Possible fix:** a temporary index for the duration of the transaction, or a check of the logged rows at the commit as in [read-committed-5](read-committed-5.md).
- **Test:** `TestKnownBugEachParentOfADeferredViolationScansTheChildren` (internal/protocol/pgwire) is an expected failure.
