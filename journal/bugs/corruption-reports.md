# corruption-reports: two kinds of corruption are poorly reported

Status: closed

- **Finder:** leads of model testers.
- **Symptom:** a database that is set aside at start leaves `corrupt_reads_total` at 0. A backup of a corrupt standalone node fails with only "unexpected EOF".
- **Cause:** the counter belongs to the new, empty store. A backup can report a late failure only by closing the connection, and only a node with peers logged damage.
- **Fix:** the new store counts 1. A standalone node logs damage, at most once a minute. The client names the received size and the possible causes.
- **Test:** `TestOpenSetsDamagedFilesAside` and `TestTruncatedBackupNamesItsSizeAndCauses`.
- **Cost:** none.
