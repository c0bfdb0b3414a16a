# identity-10: removed node IDs outgrow a version's metadata

Status: closed

- **Finder:** a model tester (identity), by reading.
- **Symptom:** after about 16,000 removals of node IDs of 63 characters, no node could publish the next committed entry, also after a restart. This was not run on a real cluster.
- **Cause:** `View.Removed` had no bound, and each version stores the view in at most 1 MiB.
- **Fix:** `member remove` and `member replace` are refused once the view would exceed 768 KiB. The hint names `member readmit`, which shortens the list.
- **Considered:** forgetting the oldest ID. A removed ID is promised to stay out until it is readmitted.
- **Test:** `TestRemovedNodeIDsNeverOutgrowAVersionsMetadata`.
- **Cost:** automation that removes over 12,000 long node IDs must readmit old ones.
