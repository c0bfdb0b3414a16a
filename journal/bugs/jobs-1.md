# jobs-1: followers served stale rows after a long write

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** 463 of 477 reads on a follower missed an acknowledged write.
- **Cause:** That of [storage-1](storage-1.md), found independently.
- **Fix:** See storage-1.
- **Test:** `TestWarmReadersSeeRepeatedValuesOnEveryNode`.
- **Cost:** See storage-1.
