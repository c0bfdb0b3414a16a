# recover8-6: a kill just before `quorate recover` resets the log loses an earlier backlog (open)

- **Finder:** a model tester (recovery).
- **Symptom:** the survivor was replaced during an archive outage, and the command is killed before its last step and repeated. The states of the outage cannot be restored, and the status shows no error. The cluster's rows are correct.
- **Cause:** the checksums of the moved backlog cover the new cluster ID while the log has the old one, so the second run deletes the file.
- **Fix:** not attempted, for lack of time. The second run could also open the backlog with the cluster ID of the checkpoint.
- **Test:** `TestRepeatedRecoveryKeepsAnEarlierBacklog`, an expected failure.
