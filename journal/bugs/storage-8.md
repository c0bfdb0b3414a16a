# storage-8: an unreadable page in a job, a backup or a snapshot starts no repair

Status: closed

- **Finder:** a model tester (storage), by reading.
- **Symptom:** after EIO, such work fails again at each attempt until the scrubber or a query reads that page. This was not run on a real cluster.
- **Cause:** the store reported only failed checksums itself, and left EIO to its callers, of which only some reported it.
- **Fix:** the store reports both.
- **Test:** `TestUnreadableSegmentIsReportedAsDamage`.
- **Cost:** none.
