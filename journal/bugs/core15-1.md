# core15-1: the Go client repeated a write after a recovery and a restore

Status: closed

- **Finder:** a model tester (core), against the fix of [history10-6](history10-6.md).
- **Symptom:** A write committed and its answer was lost. The operator recovered from a survivor without it, and restored a backup with it. The retry inserted a second row, and `ResolveCommit` answered `false`.
- **Cause:** The client trusted a recovered cluster, because a recovery keeps the keys. But the survivor's log can end before the write's mark, and a restore at such an index does not outdate that mark.
- **Fix:** A write with an unknown outcome is resent or resolved only under the same cluster ID.
- **Test:** `TestWriteWithAnUnknownOutcomeIsNotResentToARecoveredCluster` and `TestCallersRetryIsNotSentToANewCluster`. They replace two cases that demanded the resend.
- **Cost:** After `quorate recover`, such outcomes stay unknown. The application must look for the write's rows.
- **Open:** The cases of history10-6, in which the client does not know the former cluster ID.
