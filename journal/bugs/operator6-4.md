# operator6-4: the status prescribes `--accept-data-loss` where it does nothing

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** After every volume is restored without a reboot, the members stay without a quorum despite the flag.
- **Cause:** For a member, the flag of [core-1](core-1.md) only skipped the comparison with the archive, and the tokens had erased each lineage. Where it worked, it kept the cluster ID, so a newer disk could later join with other entries under the same index and term (operator6-1).
- **Fix:** Members refuse the flag again, as in 0.4.0. The status and the runbook prescribe `quorate recover --force`, which takes a new cluster ID.
- **Test:** `TestServeRefusesInvalidFlagsByName`; `TestRolledBackDisksBeginAnotherHistory` follows the procedure, and then a power failure.
- **Reproducer:** It expects the flag to work, so it is obsolete. Without that step, its recovery made the node ready on a host that had not rebooted.
- **Cost:** The other nodes copy the database from the recovered one.
