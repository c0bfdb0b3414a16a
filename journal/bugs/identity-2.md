# identity-2: `recover` forked a serving cluster without `--force`

Status: closed

- **Finder:** a model tester (identity).
- **Symptom:** one empty process beside a partitioned minority made `recover` accept, and two clusters then took writes.
- **Cause:** any answer with a member's node ID counted as proof that the member does not serve.
- **Fix:** only the recorded incarnation is such proof. A majority without it needs `--force`, unless each of its members has a successor with its node ID at its address. Logs of different cluster IDs are no longer compared.
- **Test:** `TestRecoveryTrustsNeitherNodeIDsNorAddressesAlone`, `TestRecoveryComparesOnlyLogsOfOneCluster`.
- **Cost:** a recovery after the loss of hosts needs `--force`.
- **Rejected:** trusting a single successor at the recorded address, because a DNS name can move while the original runs.
- **Limit:** if the names of the whole missing majority have moved to successors while the originals serve, the command sees a majority that was wiped in place. Step 1 of the runbook covers that.
