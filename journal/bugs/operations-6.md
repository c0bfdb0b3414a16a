# operations-6: `restore` accepted a backup whose end was zeros

Status: closed

- **Finder:** a model tester (operations).
- **Symptom:** A backup with a zeroed end was restored without an error.
- **Cause:** Without the trailer's magic, the file passed as an ordinary SQLite file, which has no checksum.
- **Fix:** A file that has a backup's change counter of 0 and is longer than its pages must have a valid trailer.
- **Test:** `TestBackupWithADamagedTrailerIsRefused`.
- **Cost:** None.
