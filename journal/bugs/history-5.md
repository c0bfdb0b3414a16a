# history-5

Status: closed

- Finder: a model tester (history).
- Symptom: After a restore, `/db/resolve` denied a commit and a marked retry ran twice.
- Cause: The restore removed the keys without recording an eviction.
- Fix: Resolutions and marked attempts from before a restore have an unknown outcome. Check writes that were in flight during a restore for duplicates.
- Test: `TestMarkedAttemptsFromBeforeARestoreDoNotRun`
- Cost: The Go client of 0.4.0 reports an unknown outcome for writes that it starts up to 5 s after a restore. The new one renews its mark.
- Second fix: A forwarding node that had lost an answer reported its refused resend as a late retry, which the Go client takes as proof that no attempt has run. It now reports the first unknown outcome (`TestWriteThatMayHaveRunIsNotReportedAsALateRetry`). A repeated `COMMIT` also took a new mark while its first attempt was pending, and so ran again after a restore (`TestDelayedCommitIsNotRepeatedAfterARestore`).
- Failed attempt: recording an eviction also for an empty table changed the digest of a restored database.
