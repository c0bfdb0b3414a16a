# suspects-1: a standalone node dropped acknowledged writes

Status: closed

- **Finder:** a model tester (suspects).
- **Symptom:** after a reboot, damage at the end of the log cost up to 35 rows without a refusal.
- **Cause:** only the token in tmpfs could tell such damage from a torn write.
- **Fix:** a standalone node syncs the log's position to `log-position` after each group and before its acknowledgement. A shorter log needs `--accept-data-loss`. The file follows the log, so a power failure cannot put it ahead.
- **Test:** `TestStandaloneNodeDetectsALostTailAfterAPowerFailure`, `TestStandaloneNodeStartsAfterAPowerFailureAtAnyOperation`.
- **Cost:** a standalone commit waits for two syncs instead of one; this was not timed. Members are unchanged.
- **Rejected:** writing the position only at stops and checkpoints, which leaves the writes since then unprotected.
