# jobs12-3: transactions with slow cursors fail after a leader change while half of the request memory is in use (open)

- **Finder:** a model tester (jobs). It is a regression of the fix of [jobs11-2](bug-jobs11-2.md).
- **Symptom:** With `--memory-mib 640`, six transactions each inserted a row and fetched 25 MB through a cursor for 72 s. After a leader transfer, all six got 40001. Four such transactions commit, and all six did before that fix. In 0.4.0, three of six got another 40001. No data is lost.
- **Cause:** `readRowsAhead` stops at half of the request memory. The portals read ahead at the same time, so none completes, and no transaction resumes within `maxMissedTermAge`.
- **Test:** The expected failure `TestReadAheadCompletesAPortalThatFitsInFreeMemory` (internal/protocol/pgwire). It shows the incomplete read-ahead, without a leader change.
- **Open:** No fix was attempted, for lack of time to test one under load. A higher share only moves the threshold, and takes memory from other clients. Letting one portal at a time read ahead needs coordination between connections. The fix of jobs11-2 stays, because that bug refused the writes of unrelated clients.
