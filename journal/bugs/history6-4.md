# history6-4: two wipes and a reboot of the leader during a removal stopped the cluster

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** three of five disks were intact and every node ID answered, but no leader was elected until `quorate recover`.
- **Cause:** the reversal quorum of [suspects-3](suspects-3.md) counted only exact voters. The reboot made it a cold start, which needed three intact disks among the four new slots.
- **Fix:** a *cold reversal quorum* has a process for every slot, and intact ones for a majority of the old slots and half of the new ones. It may elect under an uncommitted joint view that removes slots. Once every intact process has stored an entry of the new term, the leader may append the old view again. The status names the old voters that such a quorum lacks.
- **Test:** `TestRemovalSurvivesTwoWipesAndARebootOfTheLeader`, `TestColdReversalBesideAFinalView`, `TestRandomLossesDuringARemoval`, `TestExplanationNamesTheSilentVoterThatAReversalNeeds`. The simulator's checker accepts this quorum too, counted from the simulated disks: each slot needs an intact process with the entry, or a mismatched one in the term (`TestCheckerRequiresEveryIntactProcessForAColdReversal`).
- **Cost:** none. No message changes. The reversal follows the election by 750 ms.

## Safety

The proof of suspects-3 needs a voter that the reversal quorum shares with every quorum of the old view O and of the final view F, and that forgets nothing.

1. Within the fault budget of O, each such quorum has an undamaged node ID. Its only process is in the cold reversal quorum, because every slot answers. That process objects to an older log, votes once, and stores the new entry.
2. Beyond the budget, but with every loss detected, the intact processes alone intersect every majority of O and of F.

A cold start's own joint views and the first view keep the number of slots, so the rule does not apply to them. Once a surviving disk holds F, the budget of F applies, as before.
