# archive14-3: a change of the archive's URL with a reboot of every host leaves a gap

Status: closed

- **Finder:** a model's review of the limit of [core-10](core-10.md), on three nodes.
- **Symptom:** all nodes stopped, lost their runtime directories and started with a new URL. The 6 s until the first checkpoint were refused with "the archive does not cover", even with `--previous-archive-url`. Rebooting one host at a time, the leader last, left no gap.
- **Cause:** the bridge starts at the last archived index, which only the hosts' memory holds.
- **Rejected (not attempted):** uploading the whole retained log as the bridge. Such a cluster looks like one that gets its first archive, which would then receive rows that were deleted before it existed.
- **Fix:** the log has the archived index, as a [cursor](../decisions/archive-periods.md). A cluster that never had an archive has none.
- **Test:** `TestURLChangeWithARebootOfEveryHostLeavesNoGap`, and `TestChangeOfTheArchiveURLDuringAPowerFailureLeavesNoGap` on real processes.
