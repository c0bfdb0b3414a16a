# core-29: disks, backup files and by default the archive are not encrypted

Status: no bug

- **Finder:** a model-written review.
- **Claim:** Whoever reads a volume, a backup file or an archive without a key reads the rows. Histories that the cluster does not continue never expire. No backup is taken by default.
- **Verdict:** All of it is true, and none of it breaks a promise. Encryption is promised only with `--archive-key-file` (`TestEncryptedObjectNeedsItsKeyAndName`). Verifiers are promised to stay out of SQL and backup files; the manual says that an archive holds them. Keeping a history that the cluster does not provably continue is itself a promise, because it may hold the only copy of acknowledged writes.
- **Why the defaults stay:** A generated key would be lost with the hosts, which is when the archive is needed; see [Default caveats](../decisions/default-caveats.md#no-design-can-fix-these). Encryption of disks would be a new feature.
