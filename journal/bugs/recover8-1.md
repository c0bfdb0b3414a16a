# recover8-1: a repeated `quorate recover` forgets the original cluster

Status: closed

- **Finder:** a model tester (recovery).
- **Symptom:** after the command was killed and run again, the status did not report archived writes that the survivor lacked, and an outage of the archive left a gap.
- **Cause:** membership events are stored under their view's index. Both recoveries have the same index, so the second event replaced the one that named the original cluster.
- **Fix:** further events of one index get a longer key, which sorts after the earlier ones.
- **Test:** `TestInterruptedRecoveryKeepsTheDatabaseAndCanBeRepeated`.
- **Cost:** none. No release parses these keys.
