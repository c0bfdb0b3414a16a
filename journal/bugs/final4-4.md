# final4-4: two power failures in quick succession leave a gap in the archive

Status: closed

- **Finder:** a model tester (archive), against the fix of [checks-3](checks-3.md).
- **Symptom:** The states just before the first failure cannot be restored, and neither the status nor `archive verify` reports it. The database and its latest state are intact.
- **Cause:** The second failure interrupts the upload of the bridge, and the next history takes that unlinked one as its predecessor.
- **Fix:** A history completes the bridges of its predecessors that have no checkpoint, before the members may compact their logs.
- **Elsewhere:** A failed upload of a history's first entry let the members compact the bridge's entries. A bridge also ended at once if the member with an entry was silent; it now waits 10 s, as the log does.
- **Considered:** A bridge from the last linked history. The skipped one would never expire, and would make `restore` ambiguous.
- **Test:** `TestLaterHistoryCompletesInterruptedBridges`.
- **Cost:** None.
