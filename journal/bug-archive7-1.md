# archive7-1: a diverged disk blocks a cold start without a reason

- **Finder:** a model tester (archive), against the fix of [operator6-1](bug-operator6-1.md).
- **Symptom:** after an undetected rollback and a power failure, one node started on a disk of the abandoned history. Elections repeated without an explanation. If that disk had the higher term, `quorate recover` recommended it over two longer logs.
- **Cause:** only an established leader reported a divergence. `recover` compared the terms first.
- **Fix:** the status of a cold start's leader names the peer that contradicts it, without saying which of them is right. `recover` ranks a log lower if it ends before another's commit index.
- **Open:** if the diverged disk has the higher term, no leader arises, so no status names it. A diverged log that is both longer and of a higher term still looks newest. That belongs to [core-1](bug-core-1.md): nothing records which history the operator abandoned.
- **Test:** `TestLeaderOfAColdStartNamesADivergedPeer`, `TestRecoveryRecommendsNoLogThatLacksCommittedEntries`. The reproducer also expects service, which its finder agrees would be wrong.
- **Cost:** none.
