# operator2-3: beside a silent member, the backlog delays `/readyz` for minutes

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** during an archive outage, a wiped node needs 111 s for 80 MiB of backlog while one member is paused.
- **Cause:** each batch of 4 MiB asked the members in row order, and waited 5 s for the silent one. The fix of operations-5 made readiness wait for that.
- **Fix:** a node first asks the member that supplied its previous batch. A leader that archives from its peers shares the code.
- **Elsewhere:** a standby passed `/readyz` without the backlog, and so did a node after one failed copy. Both now wait. The third failure ends the wait, so that a dead member cannot block readiness.
- **Test:** `TestSilentMemberDelaysOnlyTheFirstBatchOfEntries`, `TestReadinessWaitsThroughATransientBacklogFailure`, `TestStandbyWithoutTheBacklogIsNotReady`.
- **Cost:** a new status field, `awaits_archive_backlog`.
