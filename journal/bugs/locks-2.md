# locks-2: the last writes before a restore were in no archived state

Status: closed

- **Finder:** a model tester (history), as a lead from its load. Another model tester (history) reproduced it as history2-3.
- **Symptom:** 33 acknowledged writes that overlapped 28 restores were in neither the archived state before the restore nor the one after it. Undoing a mistaken restore with `--index` would lose them.
- **Cause:** Earlier writes could share the log entry of the restore's last step.
- **Fix:** That step first seals their batch.
- **Test:** `TestWriteBeforeARestoreHasAnEarlierLogIndex` (internal/sql/sqltest).
- **Cost:** At most one more log entry for each restore.
