# bulk-5: an index build on a heavily updated column did not finish under churn

Status: closed

- **Finder:** the run at the [full size](../decisions/bulk-work.md#the-full-size-under-churn).
- **Symptom:** with 65 million rows, 5,600 updates a second of the indexed column and a leader killed every 47 s, the build stayed at "catching up".
- **Causes:** each step of the catch-up waited behind all queued writes, so on a saturated leader it applied the log no faster than that grew. And each leader forgot that the catch-up had stalled.
- **Fix:** the catch-up [reserves a share of the writer](../decisions/reserved-share.md), and a resumed one starts with a third. Two builds at the full size then finished, in 239 and 454 s.
- **Tests:** `TestReservedShareDrainsAGrowingLogOnASaturatedWriter`, `TestPriorityStepOvertakesOnlyWritesThatHaveNotStarted`, `TestGeneratedIndexIsExactAfterConcurrentWritesAndLeaderChanges`.
