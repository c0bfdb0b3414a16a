# newest-segment-damage: damage in the newest log segments of a majority needs a recovery

Status: open

- **Finder:** the design in [log-damage](../decisions/log-damage.md#costs-and-limits), which also names a fix.
- **Symptom:** A majority restarts before its scrub has found the damage. The cluster refuses service until `quorate recover`.
- **Cause:** A start cannot know what the unreadable group did to the term, the vote or the views, so the node gives up its lineage.
- **Test:** `TestMajorityServesAfterARestartWithDamageInItsNewestSegments` (internal/harness/simulator), an expected failure.
