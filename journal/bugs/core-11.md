# core-11: an inherited joint view blocks the cluster

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** a change loses a majority of its new voters' disks, the leader fails within 500 ms, and service does not resume.
- **Cause:** a successor can revert a joint view only with half of its new voters ([suspects-3](suspects-3.md)). A resize from five to three could lose two of those three within the budget of five.
- **Fix:** a resize takes one slot in each change, so each is a removal, which survives the f losses of the committed view. The whole resize is checked before its first step.
- **Attempts:** a reversal without half of the new voters is unsafe: they may have received the final view and acknowledged writes, and the scenario "inherited joint view" fails. Syncing the final view before sending it would help only if its author wins the very next term.
- **Test:** `TestResizeSurvivesFLossesAndALeaderRestart`. Its first scenario was an expected failure before. Three scenarios that need a joint view of five and three now propose it directly, as 0.4.0 does.
- **Cost:** one membership change for each slot. An interrupted resize can leave a size between the two, and is safe to repeat.
