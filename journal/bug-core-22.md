# core-22: old tokens erase a healthy lineage (partly open)

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** a repaired disk returns to a host whose token has no usable lineage file, and loses every incarnation. With f other losses, the cluster refuses to serve.
- **Cause:** the host cannot tell which incarnations the two histories share.
- **Fix:** an incarnation that started after the token's position cannot be shared, and now stays. A token whose incarnation is in the lineage needs no lineage file. See [identity-3](bug-identity-3.md) for the stored starts.
- **Open:** an incarnation that started at or before that position, and an evicted token, which has no position. The host then has the same evidence as for an old image of its own history, so keeping the incarnation could lose writes.
- **Test:** `TestTokenWithoutLineageFileKeepsIncarnationsAfterItsPosition`; `TestTokenWithoutLineageFileKeepsIncarnationsBeforeItsPosition` is an expected failure.
