# identity-3: an old image passed its own host's token

Status: closed

- **Finder:** a model tester (identity).
- **Symptom:** an image that had started once on another host was restored in place. It counted as intact, and a cold start lost 100 acknowledged rows.
- **Cause:** a later incarnation in the lineage ended the check before the positions were compared.
- **Fix:** the token's incarnation must have reached the token's position on this disk. Otherwise the lineage loses it and its predecessors. A hash alone cannot decide that once the image has begun a new segment, so `incarnation-starts` stores where each incarnation began. Where that file has no entry, the next known start is the bound, which never refutes a complete disk.
- **Test:** `TestImageThatRanElsewhereLosesTheIncarnationOfTheToken` and `TestDiskThatRanElsewhereKeepsItsLineage`, and both sides in `TestFormerHosts`.
- **Cost:** one more small file is replaced at a start without a token. Release 0.4.0 ignores it.
