# history-5

- Finder: a model tester (history).
- Symptom: After a restore, `/db/resolve` denied a commit and a marked retry ran twice.
- Cause: The restore removed the keys without recording an eviction.
- Fix: Resolutions and marked attempts from before a restore have an unknown outcome. Check writes that were in flight during a restore for duplicates.
- Test: `TestMarkedAttemptsFromBeforeARestoreDoNotRun`
- Cost: The Go client of 0.4.0 reports an unknown outcome for writes that it starts up to 5 s after a restore. The new one renews its mark.
- Open: By reading, a write can still run twice if a forwarding node loses its answer and a restore precedes the resend: the Go client takes the refusal for that of a first attempt. Stop writers during a restore.
- Failed attempt: recording an eviction also for an empty table changed the digest of a restored database.
