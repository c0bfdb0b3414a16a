# jobs12-3: transactions with slow cursors failed after a leader change while half of the request memory was in use

Status: closed

- **Finder:** a model tester (jobs). It is a regression of the fix of [jobs11-2](jobs11-2.md).
- **Symptom:** With `--memory-mib 640`, six transactions each inserted a row and fetched 25 MB through a cursor for 72 s. After a leader transfer, all six got 40001. Four such transactions commit, and all six did before that fix. In 0.4.0, three of six got another 40001. No data is lost.
- **Cause:** `readRowsAhead` stopped at half of the request memory. The portals read ahead at the same time, so none completed, and no transaction resumed within `maxMissedTermAge`.
- **Fix:** While memory is scarce, the read-ahead moves its rows to a temporary file. Such files grow only within the first half of the node's budget for temporary files, so they leave room for other clients. Twelve such transactions all committed, and an unrelated insert of 4 MB succeeded meanwhile; before, all twelve failed.
- **Test:** `TestReadAheadCompletesAPortalThatFitsInFreeMemory` and `TestReadAheadStopsWithoutAnErrorIfItCannotSpill` (internal/protocol/pgwire), `TestOptionalAllocationsLeaveBudgetForRequiredOnes` (internal/storage/diskspace).
- **Cost:** A portal's file stops growing once it has 95 MiB. If both memory and disk space are scarce, the read-ahead stops as before.
