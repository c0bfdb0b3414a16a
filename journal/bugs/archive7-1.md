# archive7-1: a diverged disk blocks a cold start without a reason

Status: closed

- **Finder:** a model tester (archive), against the fix of [operator6-1](operator6-1.md).
- **Symptom:** after an undetected rollback and a power failure, one node started on a disk of the abandoned history. Elections repeated without an explanation. If that disk had the higher term, `quorate recover` recommended it over two longer logs.
- **Cause:** only an established leader reported a divergence. `recover` compared the terms first.
- **Fix:** the status of a cold start's leader names the peer that contradicts it, without saying which of them is right. `recover` ranks a log lower if it ends before another's commit index.
- **Second fix:** if the diverged disk has the higher term, no leader arises. A probe now carries the sender's last committed entry and its view digest. A recipient without a leader that has committed something else there says so in its reply, and both statuses name the other node. No election depends on it.
- **Rejected:** inferring a divergence from a higher term in a log that ends before the commit index. A former leader's uncommitted entries can look the same.
- **Limit:** a diverged log that is both longer and of a higher term still looks newest to `recover`. That belongs to [core-1](core-1.md): nothing records which history the operator abandoned. If that log has also compacted the other's commit index, no status names it.
- **Test:** `TestLeaderOfAColdStartNamesADivergedPeer`, `TestProbeNamesADivergedPeerWithoutALeader`, `TestRecoveryRecommendsNoLogThatLacksCommittedEntries`. The reproducer also expects service, which its finder agrees would be wrong.
- **Cost:** about 12 bytes in a probe, in fields that earlier releases ignore.
