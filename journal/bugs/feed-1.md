# feed-1: the change feed lost a position during consecutive replacements

Status: open

- **Finder:** the fault harness (`--production --clusters 12 --rate 400`, seed 6, commit 70325117), after 426 replacements. The last faults were a wipe, a partition and a restore. Its files were not kept.
- **Symptom:** a consumer that was seconds behind got `position_lost`, far below the retention. No change was skipped silently.
- **Suspected cause, not confirmed:** the leader of five members decodes nothing, and a replacement votes and is ready before it has copied its gap. After a failed attempt, that copy waits up to 8 s.
  Two replaced followers, then two more, so remove all four copies.
- **Planned:** readiness waits for the copy, as it does for the archive's backlog.
- **Test:** none yet.
