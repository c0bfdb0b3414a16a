# core-2: a clone with the hosts' memory writes into the original's history

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** both clusters add segments for about 10 s, and `restore` refuses every state from the first contradiction on.
- **Cause:** a segment's name depends on its content, so both uploads succeed. Only a later inspection compared them, and only their last entries.
- **Fix:** a writer first creates `claims/FIRST_INDEX` conditionally, with the segment's end and a digest of all its entries. One that finds a claim which differs from its log begins a branch before it stores anything. A former leader's claim matches, and its successor completes that segment. A checkpoint uploads pages only after the log of their index.
- **Limits:** the first writer keeps the history, and it may be the clone: a clone whose original has died is the same as a restart. A store without conditional writes, and a leader of 0.4.0, rely on the inspection as before.
- **Considered:** naming segments by their first index. Earlier releases could not read that, and a listing would lose the times.
- **Test:** `TestSecondWriterStoresNoEntryInTheHistory`, `TestLeaderCompletesTheSegmentThatAFormerLeaderClaimed`, `TestCreateKeepsAnExistingFile`, `TestS3ServerRefusesASecondCreateAndReportsItsTime`.
- **Cost:** one more request for each segment, or two a second under load. A checkpoint waits up to 0.5 s for the log in every 5 s.
