# archive-recover-gap: `quorate recover` during an outage of the archive leaves a gap

Status: closed

- **Finder:** a lead of a model tester.
- **Symptom:** no state from the outage can be restored, and the status shows no error.
- **Cause:** the recovery empties the survivor's log, and the new cluster's history had no predecessor.
- **Fix:** the command first copies the log to the archive backlog, under the new cluster ID. If that holds the last entry of the former cluster's newest history, the new history continues it, with a bridge.
- **Considered:** only reporting the gap. A survivor is often slightly ahead of the archive, so ordinary recoveries would report a failure that no action clears.
- **Test:** `TestRecoveryDuringAnOutageLeavesNoGap`. `TestRecoveredClusterReportsANewerHistory` covers a survivor that lags.
- **Cost:** the command copies the retained log, also without an archive. Retention now deletes the former history once it is continued and has expired.
- **Limit:** the copy stops below 16 MiB of free space. The command then warns and succeeds, and the gap remains.
