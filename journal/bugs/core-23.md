# core-23: a leader change fails a restore, or blocks applying

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests; the failed restore was also a model tester's lead.
- **Symptom:** a graceful transfer ends a running restore with an unknown outcome. A leader that discards the last step copies the whole former database before it applies anything.
- **Cause:** a step was never sent again. The last step truncated the former database at once, and undoing a truncation copies each page.
- **Fix:** each step is idempotent, including the last, because the state records the finished restore's ID. The router repeats a step on the next leader. The last step, and an abort, leave more than 64 MiB to the cleanup, which truncates in steps.
- **Remaining:** a restore that supersedes another, or a write that expires one, still truncates the staged pages at once. A leader change in that very entry delays the former leader alone, which the guarantees permit as they do for any one slow node.
- **Limit:** like any request, one step fails if two leaders in turn leave it unanswered. The first version of the test measured progress by the commit index, which a step's parts also raise, and so hit that limit under the race detector. It now counts staged pages.
- **Considered:** undoing the truncation inside the page store. Pinned unpublished versions carry their lowest page counts into the next flush, which would drop the pages again.
- **Test:** `TestRestoreSurvivesLeadershipTransfers`, `TestRepeatedRestoreStepsChangeNothing`, `TestRestoreFreesALargeSpaceInSeveralSteps`.
- **Cost:** a cleanup job follows the restore of a database over 64 MiB.
