# core-11: an inherited joint view blocks the cluster (open for a resize)

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** a change loses a majority of its new voters' disks, the leader fails within 500 ms, and service does not resume.
- **Fixed:** f losses during a removal, by [suspects-3](bug-suspects-3.md).
- **Open:** a resize from five to three in which two of the three remaining voters are wiped. The cluster refuses service and needs `quorate recover`.
- **Why:** the leader sends the final view before it has synced it. If it then crashes, those two can elect each other and acknowledge writes without any other node. After their wipes, the survivors' disks are the same as if they had never stored the joint view. Serving could lose those writes.
- **Attempts:** the reversal quorum needs two of the three. Without that condition, the scenario "inherited joint view" fails. Syncing the final view before sending it would help only if the author returns and wins the very next term; it was not built.
- **Test:** `TestResizeSurvivesTwoWipesAndALeaderRestart`, an expected failure.
