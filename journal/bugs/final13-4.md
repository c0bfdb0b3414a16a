# final13-4: `restore --time` can refuse the listed end of a former history

Status: closed

- **Finder:** a model tester (archive). It is a regression of the fix of [archive11-4](archive11-4.md).
- **Symptom:** after a power failure under load, the end time of the former history was refused with "the leaders' clocks disagree", although all nodes had one clock.
- **Cause:** a write that got its time before the end of the history, but committed after it, is in the successor. `checkLaterHistories` took it for clock skew.
- **Fix:** the check skips the successor's first changes while they have the former history's last term, and their times ascend within its last 5 s. The same applies across a change of the URL.
- **Rejected:** ignoring every change of that term. It would hide a clock that is set back during an outage of the archive.
- **Test:** `TestEndOfAHistoryIsRestoredIfAWriteWasInFlight`. After ten cold starts of three nodes under load, 7 end times were refused before the fix and none after it.
- **Cost:** about two more segment reads for each later history. A commit that takes over 5 s still causes the refusal, which `--history` avoids.
