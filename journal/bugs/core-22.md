# core-22: old tokens erase a healthy lineage

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** a repaired disk returns to a host whose token has no usable lineage file, and loses every incarnation. With f other losses, the cluster refuses to serve.
- **Cause:** the host cannot tell which incarnations the two histories share.
- **Fix:** an incarnation that started after the token's position cannot be shared, and now stays. A token whose incarnation is in the lineage needs no lineage file. See [identity-3](identity-3.md) for the stored starts. Beside a full lineage of 64 or a damaged lineage file, a disk that is ahead of the token's history keeps its later incarnations too ([simulator-1](simulator-1.md)).
- **Open:** an incarnation that started at or before that position, and an evicted token, which has no position. It takes a token of 0.3.0 on a host that has not rebooted since, one of 0.4.0 with a full lineage, or 256 later disks of that node ID on one host. The argument below covers the first two, whose tokens have no progress file.
- **Why the host cannot decide:** let the disk have the lineage I, J, and the token name K at position p. In one run, K followed I on this host and J ran only elsewhere. In another, K followed J on this host, and the disk is an image of J from before entries that J acknowledged. The disk and the token can be the same in both, apart from a hash that matches the disk in neither. Keeping J loses writes in the second run.
- **Failed attempt:** keeping the disk's last incarnation passes the expected failure, and fails the test of the second run. A larger limit on tokens or lineages only moves the bound.
- **Attempt for evicted tokens (not kept):** each line of the `evicted` file also held the token's slot, which a start evaluated in place of the token. In a unit test, a complete disk then kept its lineage, and an image lost only the refuted incarnation. But the file's 1 MiB held 6,168 tokens instead of about 26,000, and an image whose token is forgotten passes as intact. That trades a refusal for a possible loss, or needs four times the tmpfs space, and it changes a format. A token of another history would need its lineage and progress too.
- **Test:** `TestTokenWithAFullLineageKeepsTheIncarnationOfADiskThatIsAhead`, `TestTokenWithoutLineageFileKeepsIncarnationsAfterItsPosition`, `TestTokenWithoutLineageFileRefutesASharedIncarnation`; `TestTokenWithoutLineageFileKeepsIncarnationsBeforeItsPosition` is an expected failure.

**Closed in 0.6.0** by the [host mark](../decisions/host-mark.md), which replaced the rules and tests above. `TestEveryScheduleOfFiveStartsGetsTheRightVerdicts` covers it. A token that an earlier release left can still erase such a disk, until its host reboots.
