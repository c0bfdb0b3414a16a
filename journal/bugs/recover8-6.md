# recover8-6: a kill just before `quorate recover` resets the log loses an earlier backlog

Status: closed

- **Finder:** a model tester (recovery).
- **Symptom:** the survivor was replaced during an archive outage, and the command is killed before its last step and repeated. The states of the outage cannot be restored, and the status shows no error. The cluster's rows are correct.
- **Cause:** the checksums of the moved backlog cover the new cluster ID while the log has the old one, so the second run deletes the file.
- **Fix:** the copy has another file name until the log is reset. The next start or recovery keeps whichever of the two files matches the log.
- **Rejected:** opening the backlog with the cluster ID of the checkpoint fails after a second interruption.
- **Test:** `TestRepeatedRecoveryKeepsAnEarlierBacklog`, `TestBacklogSurvivesACrashAfterTheResetOfTheLog`. The first used to put the old log beside a finished recovery, which no crash leaves any more; it now stops after the copy. The reproducer waited for the former file name, and was run with the new one. It restores every recorded state except the time after the last write, which [recover8-5](recover8-5.md) now refuses.
- **Cost:** none.
