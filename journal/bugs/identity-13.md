# identity-13: an old image with a shortened lineage passed its own host's token

Status: closed

- **Finder:** a model tester, as a lead. A simulator scenario confirmed it, and three real processes lost 100 acknowledged rows.
- **Symptom:** a node runs on host X, and is then restored from an image on host H, where it becomes a voter. A later image of it starts once on X, and is then restored in place on H. Neither host has rebooted. The image counts as intact, although the token on H proves a rollback. With one more disk of three wiped, a cold start loses a committed write, where it should refuse service.
- **Cause:** a token is named after the first incarnation of its lineage. The image has the lineage I, J, and the token on H has the name I and the incarnation J. The token on X refutes I, so the image drops it. Back on H, `checkContinuity` looks for the name J, finds no token, and keeps J. `countDroppedIncarnations` looks only for the names of later incarnations. The comparison of [identity-3](identity-3.md) never runs.
- **Fix:** `countRefutedIncarnations` also evaluates each token with another name whose history shares an incarnation with the disk, by the rules for the disk's own token. A complete disk, or one that is ahead of a copy ([simulator-1](simulator-1.md)), keeps its lineage. Tokens from before the disk's previous start on that host are skipped, so they cannot change the verdict of a restart or an upgrade. No format changes.
- **Test:** `TestTokenWithAnotherNameRefutesAShortenedImage`, `TestTokenWithAnotherNameKeepsTheLineageOfACompleteDisk`, `TestCorruptTokenWithAnotherNameErasesOnlyARelatedDisk`, `TestRestartIgnoresAnEarlierTokenWithAnotherName`, and both sides in `TestFormerHosts`. On real processes the schedule now refuses service, and serves all 100 rows with the complete disk in place of the image. 20,000 simulator seeds from 110000001 passed.
- **Cost:** a start reads the node ID's tokens once more. A shortened disk that moves to a host where a copy of it ran now loses the shared incarnations unless it is ahead, as any other disk does ([core-22](core-22.md)).
- **Open:** the host needs a record that relates the token to the shortened image. It has none after 256 later disks have evicted the token. If the token names a later incarnation than the image has, it also has none beside a missing or damaged lineage file, or a full one from which the image's incarnations were pruned. The image then counts as one on a new host. It keeps an incarnation that acknowledged entries it lacks, so the loss above remains possible. `TestTokenWithoutARelatedLineageFileRefutesAShortenedImage` confirms all four cases as expected failures. They were not run on real processes, and no fix was attempted.

**Closed in 0.6.0** by the [host mark](../decisions/host-mark.md), which replaced the rules and tests above. `TestImageThatRanOnAFormerHostIsRefutedAfterManyWipesOrReboots` covers it.
