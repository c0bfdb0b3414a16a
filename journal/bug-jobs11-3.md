# jobs11-3: a renumbering during a batched statement delays the writes to all tables (open)

- **Finder:** a model tester (jobs). It is a cost of the fix of [jobs7-3](bug-jobs7-3.md).
- **Symptom:** A write that changed 1.5 million keys during `UPDATE invoices SET cents = cents` delayed an insert into another table by 4.1 to 5.5 s, and by 21.7 s with four batched statements. 0.4.0 did not, but missed the moved rows.
- **Cause:** One step of the writer stores all moved keys, with two statements for each key and job.
- **Rejected fix:** Omitting the moves if the statement only assigns columns to themselves and all triggers are unconditional. The code already did that beyond 16 MiB of keys, and a test showed it to be wrong: a backfill whose trigger body has `WHERE old.id = new.id` reported success after 238 of 1,000 rows. A missed row is worse than a delay.
- **Change:** That exemption is removed (format 4 of `moves/ID`; no release wrote an earlier one). More than 16 MiB of keys are now refused during every batched statement, as documented.
- **Test:** `TestBackfillThroughATriggerMissesNoRowBeyondTheLimitOfMovedKeys`, and the expected failure `TestRenumberingStoresItsMovedKeysBeforeItsFinalStep` (internal/sql/sqltest).
- **Cost:** The copy of a table rebuild also makes such a transaction fail with 53000.
- **Open:** The delay below that limit. A fix must store the moves in several steps before the commit, and was not attempted.
