# storage-5: a follower with garbage never installed its snapshot

Status: closed

- **Finder:** a model tester (storage).
- **Symptom:** On a volume of the documented size, each transfer failed for lack of space.
- **Cause:** The old checkpoint kept its garbage until the installation, and a node that waits for a snapshot never flushed, so it never cleaned.
- **Fix:** After such a failure, `Store.ReclaimSpace` removes the garbage of the old checkpoint.
- **Test:** `TestReceiverWithGarbageNeedsLittleMoreThanTwiceItsData`.
- **Cost:** The first transfer is wasted. Cleaning stops at a damaged page, so it may not help a damaged store.
