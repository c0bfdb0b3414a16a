# operator2-2: a restart and a reimage during an archive outage lose the unarchived log

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** every process restarts while the archive is unreachable, and each node is then replaced. The states of the outage cannot be restored.
- **Cause:** no process knew the archived index, and with that unknown, a replaced node copied no backlog.
- **Fix:** it then copies from the lowest index that a voter retains, before it is ready. The new incarnations begin a history, whose [bridge](checks-3.md) holds those entries.
- **Considered:** reading the index from the progress file. A power failure removes that file, and an outdated history name in it could select the wrong branch.
- **Test:** `TestReplacingEveryNodeAfterAPowerFailureDuringAnOutageLeavesNoGap`.
- **Cost:** a new peer method. While no node has reached the archive, a replaced node copies up to `--max-log-mib` before it is ready.
