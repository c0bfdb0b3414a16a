# checks-3: the archive lacks the last states before a power failure

Status: closed

- **Finder:** a model tester (checks).
- **Symptom:** one history ends at index 2449 and the next begins at 2508. `restore` refuses the states between, and the latest state until the new checkpoint is complete.
- **Cause:** after a reboot of every host, the cluster may be a clone, so it begins a history of its own. Nobody uploaded the entries before that history's start.
- **Fix:** the new history stores them as its *bridge*. `restore` starts from a checkpoint of the predecessor and replays its log, the bridge and the successor's log, across any number of histories.
- **Considered:** appending the entries to the former history, which would let a clone write into its original's.
- **Test:** `TestPowerFailureNeedsNoArchiveAndLeavesNoGap`.
- **Cost:** a new directory in the archive, which 0.4.0 ignores.
