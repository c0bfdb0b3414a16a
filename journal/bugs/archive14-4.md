# archive14-4: leaders that alternate between two archives leave a history without a successor

Status: closed

- **Finder:** a model's review of the fix of [core-10](core-10.md), on three nodes.
- **Symptom:** the leadership went to a node with the new URL, to one with the former, and back, with 100 MiB of writes in each of the first two terms. The status then said that the new archive's first history "may hold writes that this cluster lacks", and a restore of the latest state asked for `--history`. Six restores by time from both archives had the right row counts. Without the large writes, the history was continued.
- **Cause:** the last entry of that history was compacted, and the nodes remember the progress of only one history, by then one in the other archive. Nothing proves that the cluster continues it.
- **Rejected (not attempted):** accepting the progress of another history as proof. After a rollback, retention could then delete the last copy of some writes.
- **Fix:** the log has a [cursor](../decisions/archive-periods.md) for each of the last eight histories.
- **Test:** `TestHistoryIsContinuedAfterALeaderWithAnotherArchive`, `TestReturnToAnArchiveContinuesItsHistory`.
