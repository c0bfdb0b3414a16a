# operator2-1: `recover` on a disk of a former cluster ID forked an intact cluster

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** A host returned with a disk from before an earlier recovery, while the cluster had no leader. `recover` on it needed no `--force`, and two clusters took writes. Release 0.4.0 refused.
- **Cause:** The fix of identity-2 stopped comparing logs of different cluster IDs, and counted their processes as empty successors, which proves a majority lost.
- **Fix:** A member's node ID that answers with a log of another cluster of the same name makes `recover` refuse without `--force`.
- **Test:** `TestRecoveryTrustsNeitherNodeIDsNorAddressesAlone`, case "disk of a former cluster ID".
- **Cost:** A second recovery beside a node that still has the first cluster's disk needs that node wiped, or `--force`.
