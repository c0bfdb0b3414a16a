# core-31: two lost wakeups of the scheduler had no test

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** either fix could be undone without a failing test.
- **Cause:** both races last a few instructions, so no load reproduces them reliably.
- **Fix:** two tests build each state in a pool without goroutines. Each failed with its fix removed.
- **Test:** `TestTaskWakesASleeperWhileARemovedWorkerIsNotYetCounted`, `TestExitingWorkerWakesASleeperForReadyTasks`.
- **Unchanged:** `PollUntil` and `pollForLock` report no long yields. Each polls for at most 1 ms, so that affects only speed.
- **Cost:** none.
