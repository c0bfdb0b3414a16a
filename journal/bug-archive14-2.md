# archive14-2: checkpoints of a slow clock add later writes to `restore --time`

- **Finder:** a model's review of the limit of [history10-1](bug-history10-1.md), on three nodes built with an adjustable clock.
- **Symptom:** with a checkpoint interval of 3 h and three checkpoints by a clock that was 10 to 30 h behind, a restore had 105 rows instead of 2, and exited with 0.
- **Cause:** the search for changes after the target began at the last checkpoint that seemed two hours older, even if its time was wrong.
- **Fix:** the search begins before the first checkpoint whose time precedes that of the previous one. That restore is now refused.
- **Test:** `TestRestoreSkipsCheckpointsWithEarlierTimesAfterALongInterval`.
- **Cost:** while such a checkpoint is retained, a restore by time lists the log from the one before it.
- **Limit (by reading):** a clock that is over two hours behind, but by less than the time since the last checkpoint, causes no such reversal. If it stamps two checkpoints, the error remains. That needs an interval above two hours.
