# core15-2: a complete disk with a shortened lineage of 64 counted as wiped

Status: closed

- **Finder:** a model tester (core). It is a regression from the fix of [identity-13](identity-13.md).
- **Symptom:** a disk with 64 incarnations, never copied, started on hosts A, B, C and A without a leader, and lost its lineage. With one more disk of three wiped, the cluster refused service.
- **Cause:** B pruned A's unused incarnation. An old token on C shortened the lineage (the open case of [hist14-2](hist14-2.md)). Back on A, `mayHavePruned` did not apply, because the disk's lineage was no longer full.
- **Fix:** for a token with another name, the rule of hist14-2 also applies if the token's incarnation is the 64th of its lineage file, and the disk lacks it.
- **Why no rollback passes:** the log must have the token's sequence number and chained hash. The token is written before any message that depends on a group, so the disk has every vote and acknowledgement of that history on this host. The token knows nothing of later writes elsewhere, so an image that lacks only those counts as on a new host. The token stays, and every other one is still evaluated. An erasure at run time, an unavailable hash and a missing lineage file refute as before.
- **Test:** `TestShortenedDiskPassesTheTokenOfAPrunedIncarnationOnlyWithItsState`. Its first version passed without the fix: a lineage that drops only one incarnation is full again after that start. The tester's schedule passed once on real processes, and 10,000 simulator seeds from 120000001 passed. A random search of 17,519 schedules over three hosts found no accepted rollback and no erased complete disk; without the fix it found one erasure.
- **Cost:** none. No format changes.
- **Not fixed:** in 46 of those schedules, a complete disk still dropped its last incarnation that wrote entries, at the same rate as before. The minimized ones all have a full lineage; their causes were not traced.

**Closed in 0.6.0** by the [host mark](../decisions/host-mark.md), which replaced the rules and tests above. `TestCompleteDiskWithAFullLineageMovesWithoutALeader` covers it. A token that an earlier release left can still erase such a disk, until its host reboots.
