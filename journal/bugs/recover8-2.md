# recover8-2: Ctrl-C in `quorate recover` discards the unarchived log

Status: closed

- **Finder:** a model tester (recovery), against the fix that copies that log.
- **Symptom:** the command exited with 0, and the states of an outage of the archive could never be restored.
- **Cause:** every error of the copy became a warning, also the cancellation, and the log was then reset.
- **Fix:** the copy ignores a cancellation, like the step after it.
- **Test:** `TestSignalDuringARecoveryDiscardsNoLog`.
- **Cost:** Ctrl-C does not shorten the copy of up to `--max-log-mib`.
