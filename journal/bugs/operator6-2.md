# operator6-2: a leader archives into a bare mount point and reports no failure

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** `--archive-url` names a mount point, and the leader's host lacks the mount. It writes to its own disk, the status is healthy, and the real archive gets a gap.
- **Cause:** Only the directory's existence was checked.
- **Fix:** Once a leader has written to a directory, it reports the path, and every member stores it. They then refuse that directory while it has no subdirectory, so the outage is reported and the log is kept. The file `new-archive` permits a directory that was emptied on purpose.
- **Considered:** A failure whenever the reported history is absent. It would also refuse a new URL, and a reboot of every host forgets the report.
- **Limit:** A mount point with a subdirectory of its own, or one that was never mounted, cannot be told from a new archive.
- **Test:** `TestEmptyMountPointIsReportedAndLeavesNoGap`.
- **Cost:** An operator who empties the directory must create that file.
