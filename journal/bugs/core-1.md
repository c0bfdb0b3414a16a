# core-1: old images on a rebooted majority lose acknowledged writes

Status: open for images of the last hour

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** after a majority is restored from old images on rebooted hosts, a cold start serves the older state. The archive only reported it afterwards.
- **Cause:** the disks and tokens are the same as after a power failure, and no election consulted the archive.
- **Fix:** a process without a row in its view reads the last entry of the cluster's newest history. Until its first leader, it objects to each candidate that lacks that entry. A cold start needs every node's consent, so one objection suffices, and the refusal writes nothing. A standalone node exits. `--accept-data-loss` overrides that; members [need a recovery](operator6-4.md).
- **No false refusal:** within the fault budget, every election's winner has each committed entry. A restart with a token skips the check. An unreadable archive proves nothing, and a history that still advances belongs to a clone's original.
- **Considered:** a check by the elected leader. The cold start would already have written a newer term, which outranks the good disks when they return.
- **Open:** without an archive, with one that is unreadable for the first 5 s, or for writes that it lacks, no evidence exists. See [cluster-creation](../decisions/cluster-creation.md).
- **Test:** `TestRolledBackClusterServesOnceANewerDiskReturns`, `TestRolledBackDisksBeginAnotherHistory`, `TestRequiredCommitRefusesOnlyAColdStartThatLacksIt`; the other side is `TestPowerFailureNeedsNoArchiveAndLeavesNoGap`. `TestRolledBackMajorityWithoutAnArchiveServesNothing` is an expected failure.
- **Cost:** a cold start waits for one read of the archive, at most 5 s. A clone starts 2.5 s later, and needs a recovery if its original has stopped.

**In 0.6.0:** a cold start from logs that end over an hour ago waits for the archive or `quorate resume`, and timelines keep a returning disk from displacing
later writes. See [old-images](../decisions/old-images.md). What stays open is proved unremovable there.
