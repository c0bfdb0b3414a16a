# core-10: a long archive outage leaves a gap and a false rollback alarm

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** after an outage beyond `--max-log-mib` and a restart of every process, the status reports a rollback. After a reboot of every host, nothing can be restored until a new checkpoint is complete.
- **Fix:** the alarm is [suspects-8](bug-suspects-8.md), and the reboot is [checks-3](bug-checks-3.md).
- **By design:** entries beyond `--max-log-mib` are gone, because the alternative is to stop writes or fill the disks. If every host also reboots in such an outage, nothing distinguishes the cluster from a rolled-back one, and the status says that the former history *may* hold more.
- **A related lead:** a new key needs a new URL, and that archive begins at its first checkpoint, like any new one. The former archive covers the time until a node with the new URL leads. The states between the two cannot be restored; closing that would need nodes that write to two archives. A run confirmed it: with 20 MB at 2 MiB/s, about 8 s were in neither archive. If the leadership returns to the former URL in between, the new archive can begin a second history, with another such period. A first checkpoint of one version would also close it, but would pin that version for the whole upload. Neither was built.
- **Test:** those of the two bugs, and `TestOutageLongerThanTheLogLeavesAVisibleGap`. `TestChangeOfTheArchiveURLLeavesNoGap` shows the lead, as an expected failure. The docs promise only the states after an archive's first checkpoint, and `restore` reports the uncovered time.
