# final13-4: `restore --time` can refuse the listed end of a former history (open)

- **Finder:** a model tester (archive). It is a regression of the fix of [archive11-4](bug-archive11-4.md).
- **Symptom:** After a power failure under load, 1 of 6 end times was refused with "the leaders' clocks disagree", although all nodes had one clock. Times 0.4 s earlier were restored.
- **Cause:** A write that got its time before the end of the history, but committed after it, is in the successor. `checkLaterHistories` takes it for clock skew.
- **Likely fix (not attempted):** ignore a successor's changes from the former history's last term. The fix of archive11-4 stays, because that bug restored a wrong state.
- **Test:** `TestKnownBugEndOfAHistoryIsRefusedIfAWriteWasInFlight` (internal/storage/archive) is an expected failure.
