# partial-resize: a refused resize had already changed the size

Status: closed

- **Finder:** a model tester, by reading. A test of the planner confirmed it; it was not run on real processes.
- **Symptom:** a resize from six or seven slots to three took a step, and was then refused as if it had changed nothing. It takes several lagging, stalled or replaced voters: 188 of 3,000 randomly degraded clusters, none of them with five slots.
- **Cause:** a step could keep a learner or a stalled voter, and demote a voter that the quorum needed. The final size had been checked, but not the sizes before it.
- **Fix:** the voters that the quorum checks count are demoted last. Every smaller size then passes those checks if the current one has a quorum.
- **Test:** `TestResizeIsNotRefusedAfterItsFirstStep`.
- **Cost:** none.
