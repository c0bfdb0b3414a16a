# storage-2: deleting rows freed no disk space

Status: closed

- **Finder:** a model tester (storage).
- **Symptom:** After 80% of the rows were deleted, the segments grew and still held the deleted values.
- **Cause:** An erased page was stored as a delta, whose base, the deleted content, stayed live.
- **Fix:** A block gets a full record if its nonzero bytes are fewer than half of its base. The log carries an erased page as an image. If the scrubber finds such a delta of an earlier release, the next checkpoint replaces them all.
- **Test:** `TestErasedPageKeepsNoDeletedContentLive`.
- **Cost:** A count of zero bytes for each delta, and one sweep of an affected store after the upgrade.

Compressing every page to compare both sizes was rejected, because deltas exist to avoid that work.
