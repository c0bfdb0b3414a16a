# core-29: disks, backup files and by default the archive are not encrypted (open)

- **Finder:** a model-written review.
- **Symptom:** Whoever reads a volume, a backup file or an archive without a key reads the rows. Histories that the cluster does not continue never expire.
- **Why it stays:** A generated key would be lost with the hosts, which is when the archive is needed; see [Default caveats](default-caveats.md#no-design-can-fix-these). A history that was not continued may hold the only copy of acknowledged writes. No fix was attempted.
- **Test:** None; encryption of disks is a missing feature.
