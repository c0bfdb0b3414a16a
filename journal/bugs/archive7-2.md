# archive7-2: the mount check is inactive during the upgrade from 0.4.0

Status: closed

- **Finder:** a model tester (archive).
- **Symptom:** the first upgraded leader lacks the mount. It archives into the bare mount point with a healthy status, and the real archive gets a gap.
- **Cause:** only this release reports the path of a used directory ([operator6-2](operator6-2.md)).
- **Fix:** a history that an earlier release reports counts as a use of the node's own directory. A node that leads before it has had a leader's report takes the same fact from the other members.
- **Test:** `TestFirstUpgradedLeaderRefusesAnEmptyMountPoint`. `TestUpgradeCanAddAnArchive` and `TestLoadedArchivingClusterUpgradesOneNodeAtATime` show that there is no false refusal.
- **Cost:** a change to a new, empty directory during the upgrade looks the same, and needs the file `new-archive`. Until then the status says so, and the log is kept.
- **Limit:** an upgrade that stops every node first leaves no process that could report a history.
