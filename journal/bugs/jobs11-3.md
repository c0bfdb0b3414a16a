# jobs11-3: a renumbering during a batched statement delayed the writes to all tables

Status: closed

- **Finder:** a model tester (jobs). It is a cost of the fix of [jobs7-3](jobs7-3.md).
- **Symptom:** A write that changed 1.5 million keys during `UPDATE invoices SET cents = cents` delayed an insert into another table by 4.1 to 5.5 s, and by 21.7 s with four batched statements. 0.4.0 did not, but missed the moved rows.
- **Cause:** One step of the writer stored all moved keys, with two statements for each key and job. They were already compiled only once.
- **Fix:** A write applies about 8,192 moves for each job, and appends the others to a backlog in the job database, in chunks of one page. The job applies that in paced steps, and runs no batch meanwhile. Later writes append to it too, which keeps the order, and apply as many moves as they add, up to the same limit. With 1.2 million keys, the longest delay of another write fell from 4.5 s to 0.35 s, in one run each.
- **Format:** No backlog starts while a member runs 0.4.0. A new format number for `moves/ID` was wrong, because an earlier build of 0.5.0 would have replaced that record and missed the rows silently. Such a build now [reads it as untracked rows](../../docs/internals/storage-format.md), and fails the statement.
- **Rejected fix:** Omitting the moves if the statement only assigns columns to themselves and all triggers are unconditional. The code already did that beyond 16 MiB of keys, and a test showed it to be wrong: a backfill whose trigger body has `WHERE old.id = new.id` reported success after 238 of 1,000 rows. A missed row is worse than a delay.
- **Change:** That exemption is removed (format 4 of `moves/ID`; no release wrote an earlier one). More than 16 MiB of keys are now refused during every batched statement, as documented.
- **Test:** `TestRenumberingLeavesItsMovedKeysToTheBatchedStatement`, the others in `move_backlog_test.go`, and `TestBackfillThroughATriggerMissesNoRowBeyondTheLimitOfMovedKeys` (internal/sql/sqltest). The first replaces an expected failure that required another design: storing the keys before the commit.
- **Cost:** In that run, the job changed no row for over 12 s. The remaining delay grows with the number of jobs on the table: 1.3 s with four. Once a backlog has 32,768 chunks, about 120 MiB, a write applies as many moves as it adds, with the former delay; no test reaches that. The copy of a table rebuild also makes a transaction with over 16 MiB of keys fail with 53000.
- **Further cost:** No batch runs while a backlog exists. Beside a client that kept changing 100,000 keys, a model tester (jobs) saw a batched `UPDATE` change 19,000 to 73,000 rows in 35 s instead of 211,000 to 213,000 (three runs each).
