# suspects-8: the archive reported a rollback after an ordinary restart

Status: closed

- **Finder:** a model tester (suspects).
- **Symptom:** After all processes restarted, the status reported a rollback that had not happened.
- **Cause:** The new process could not compare the last archived entry, which was compacted, and did not know that it had uploaded that entry itself.
- **Fix:** A file in the runtime directory records the history and the archived index for the next process on that host.
- **Test:** `TestHistoryAfterAnOutageDependsOnTheRemainingEntries`.
- **Cost:** One small file on tmpfs.
- **Failed attempt:** Trusting any continued incarnation. A virtual machine that is rolled back with its memory continues its incarnation too, and that is the rollback which the archive must report.
