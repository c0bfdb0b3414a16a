# core-10: a long archive outage leaves a gap and a false rollback alarm

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** after an outage beyond `--max-log-mib` and a restart of every process, the status reports a rollback. After a reboot of every host, nothing can be restored until a new checkpoint is complete.
- **Fix:** the alarm is [suspects-8](suspects-8.md), and the reboot is [checks-3](checks-3.md).
- **By design:** entries beyond `--max-log-mib` are gone, because the alternative is to stop writes or fill the disks. If every host also reboots in such an outage, nothing distinguishes the cluster from a rolled-back one, and the status says that the former history *may* hold more.
- **A related gap:** a new key needs a new URL, and that archive begins at its first checkpoint. With 20 MB at 2 MiB/s, about 8 s were in neither archive.
- **Its fix:** the new history gets a bridge from the last entry that the cluster had archived. `restore --previous-archive-url` compares that with the end of the former archive, and replays both logs from the former's checkpoint. Each archive keeps its own key.
- **Rejected:** a first checkpoint of one version pins that version for the whole upload, does not survive a leader change, and misses the writes after the former leader's last upload. Writing to two archives needs both keys on every node.
- **Test:** those of the two bugs, `TestOutageLongerThanTheLogLeavesAVisibleGap`, `TestChangeOfTheArchiveURLLeavesNoGap` and `TestPreviousArchiveIsLinkedOnlyIfItsLastEntryMatches`. The expected failure asked for the state from one archive alone; it now passes both.
- **Cost:** two flags of `restore`, and one more listing for each history.
- **Limit:** the archived index is known only in the hosts' memory. The gap remains if every host of a cluster reboots together with the change, or if a standalone node loses power just before it. `restore` then reports the uncovered time ([archive14-3](archive14-3.md)).
