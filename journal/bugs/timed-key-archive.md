# timed-key-archive: a timed key ran again after a restore from the archive

Status: closed

- **Finder:** a model, while it read the restore for a design that keeps the keys. No release has the bug.
- **Symptom:** A write committed under a timed key, every disk was lost, and the archive was restored into a new cluster. The retry inserted a second row.
- **Cause:** The trailer of a backup takes the greatest key time from the keys' directory. An archive omits that space, so the restored file stated 0. The tests restored only backup files.
- **Fix:** The directory of the large results, which the archive holds, has a copy of that time.
- **Rejected:** The time of the last change plus a minute depends on the leaders' clocks, and refuses every new key for that minute. The state's page would make each batch look like a schema change in `quorate archive list`.
- **Test:** `TestTimedKeyDoesNotRunAgainAfterARestoreFromTheArchive` (test/archive).
- **Cost:** The copy is rounded up to 100 ms, so about ten batches a second patch one more page. After such a restore, keys of up to 100 ms after the newest one are refused too.
