# storage-6: cleaning filled the volume during a backup

Status: closed

- **Finder:** a model tester (storage).
- **Symptom:** Small inserts were refused while a backup ran on a volume that was low on space.
- **Cause:** Each checkpoint copied segments that the backup pinned, and freed nothing.
- **Fix:** While an evacuated segment is still on disk, cleaning for low space skips the segments that another version uses.
- **Test:** `TestCleaningCopiesOnlyOnceUnderLongReader`.
- **Cost:** A long reader can still cost one round of copying, an eighth of the reserve.

Always skipping pinned segments was rejected: overlapping readers would prevent all cleaning. The test covers that too.
