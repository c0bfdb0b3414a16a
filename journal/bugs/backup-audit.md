# backup-audit: the audit log reports a failed backup as `ok`

Status: closed

- **Finder:** a lead of a model tester.
- **Symptom:** a backup whose client disconnected, or whose database could not be read to the end, had the outcome `ok`. A backup with `fmt=sql` had no record at all.
- **Cause:** the record covered only the opening of the image, which a dump does not use.
- **Fix:** the HTTP handler records the start of every backup, and the outcome when the transfer ends. A disconnection is `canceled`.
- **Test:** `TestAuditRecordOfABackupHasTheOutcomeOfItsTransfer`.
- **Cost:** none.
- **Limit:** `ok` means that the node sent every byte. It cannot know whether the client stored them.
