# operator2-3: beside a silent member, the backlog delays `/readyz` for minutes

- **Finder:** a model tester (operator).
- **Symptom:** during an archive outage, a wiped node needs 111 s for 80 MiB of backlog while one member is paused.
- **Cause:** each batch of 4 MiB asked the members in row order, and waited 5 s for the silent one. The fix of operations-5 made readiness wait for that.
- **Fix:** a node first asks the member that supplied its previous batch. A leader that archives from its peers shares the code.
- **Unchanged:** a standby's readiness ignores the backlog, because every voter holds it. A failed copy ends the wait, so that entries which no member has cannot block readiness.
- **Test:** `TestSilentMemberDelaysOnlyTheFirstBatchOfEntries`.
- **Cost:** none.
