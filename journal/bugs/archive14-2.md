# archive14-2: checkpoints of a slow clock add later writes to `restore --time`

Status: closed

- **Finder:** a model's review of the limit of [history10-1](history10-1.md), on three nodes built with an adjustable clock.
- **Symptom:** with a checkpoint interval of 3 h and three checkpoints by a clock that was 10 to 30 h behind, a restore had 105 rows instead of 2, and exited with 0.
- **Cause:** the search for changes after the target began at the last checkpoint that seemed two hours older, even if its time was wrong.
- **Fix:** the search covers the names of all retained segments. That restore is now refused.
- **Test:** `TestRestoreSkipsCheckpointsWithEarlierTimesAfterALongInterval`, `TestRestoreSkipsSlowCheckpointsWhoseTimesAscend`.
- **Cost:** a restore by time lists the whole log. After a week of constant writes, that is 1.2 million names in about 1,200 requests to S3 (computed).
- **Failed attempt:** the search began before the first checkpoint whose time preceded that of the previous one. A clock that is behind by less than the time since the last checkpoint causes no such reversal, and the second test still restored later writes.
