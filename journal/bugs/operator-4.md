# operator-4: an upload outlives a later restore and replaces acknowledged writes

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** restore A is still uploading, restore B completes, clients write, and A then replaces B's database and those writes.
- **Cause:** the leader learned of a restore only after its input had been received and checked, so A counted as the later one.
- **Fix:** each restore takes a ticket from a replicated counter before it reads its input. Its first step is refused if a restore with a higher ticket has begun. A request that is invalid or lacks `--overwrite` never begins, so it supersedes nothing.
- **Considered:** sending the first step before the upload. An invalid file would then take the staging space from a running job or restore, and an upload of over 10 minutes would expire.
- **Test:** `TestLaterRestoreSupersedesAnUpload`, `TestEarlierOrRefusedRestoreSupersedesNoUpload`.
- **Cost:** one more log entry for each restore, and two more fields in the database's state. Tickets need cluster version 4.
