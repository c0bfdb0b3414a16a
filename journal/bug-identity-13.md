# identity-13: an old image with a shortened lineage passes its own host's token (open)

- **Finder:** a model tester, as a lead. A simulator scenario confirmed it. It has not been run on real processes.
- **Symptom:** a node runs on host X, and is then restored from an image on host H, where it becomes a voter. A later image of it starts once on X, and is then restored in place on H. Neither host has rebooted. The image counts as intact, although the token on H proves a rollback. With one more disk of three wiped, a cold start loses a committed write, where it should refuse service.
- **Cause:** a token is named after the first incarnation of its lineage. The image has the lineage I, J, and the token on H has the name I and the incarnation J. The token on X refutes I, so the image drops it. Back on H, `checkContinuity` looks for the name J, finds no token, and keeps J. `countDroppedIncarnations` looks only for the names of later incarnations. The comparison of [identity-3](bug-identity-3.md) never runs.
- **Likely fix (not attempted, for lack of time):** in `checkEveryToken`, also evaluate each token of the node ID whose incarnation is in the disk's lineage, or whose lineage file shares an incarnation with it, and drop the incarnations that it refutes. That needs no new format. It must keep the lineage of a complete disk, and must not let a token that `preserveToken` copied refute the disk that was ahead of it ([simulator-1](bug-simulator-1.md)).
- **Test:** `TestTokenRefutesAnImageThatDroppedItsFirstIncarnationElsewhere` is an expected failure. The same schedule with a new host in place of X refuses service: see `runRestoreOfExtendedImage` in `TestFormerHosts`.
