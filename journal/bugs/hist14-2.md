# hist14-2: a moved disk with 64 incarnations counted as wiped

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** after 64 starts without a token, a disk started on host A, on B, and on A again while there was no leader. It lost its lineage. With more than f such disks, the cluster refused service although every disk was complete.
- **Cause:** `pruneLineage` drops the newest incarnation of a full lineage if it wrote nothing. The token on A named that one, so the disk looked like an outdated copy.
- **Fix:** a disk with a full lineage keeps it if its log has the token's sequence number and chained hash, and its last incarnation started at or after that position. It then has everything that the token's history wrote on this host. An image restored in place, and a lineage erased at run time, are refuted as before.
- **Rejected:** accepting every equal position, which [simulator-1](simulator-1.md) had tried.
- **Test:** `TestDiskThatPrunedTheIncarnationOfTheTokenKeepsItsLineage` and `TestTokenRefutesAnImageWithAFullLineage`.
- **Cost:** none.
- **Open:** a disk that began a new log segment on B cannot supply the hash. It is treated as a copy, as before ([core-22](core-22.md)). `TestDiskThatPrunedTheIncarnationOfTheTokenKeepsItsLineageInALaterSegment` confirms it as an expected failure. No fix was attempted.

**Closed in 0.6.0** by the [host mark](../decisions/host-mark.md), which replaced the rules and tests above. `TestCompleteDiskWithAFullLineageMovesWithoutALeader` covers it. A token that an earlier release left can still erase such a disk, until its host reboots.
