# history6-4: two wipes and a reboot of the leader during a removal stop the cluster (open)

- **Finder:** a model tester (history).
- **Symptom:** three of five disks are intact and every node ID answers, but no leader is elected. Nothing is lost: `quorate recover` continues from the newest disk. All three faults must fall between the joint view and its reversal, about 500 ms.
- **Cause:** the reversal quorum of [suspects-3](bug-suspects-3.md) counts only exact voters. The reboot makes it a cold start, which needs three intact disks among the four new slots.
- **Likely fix:** a cold quorum of the old slots with intact disks for half of the new ones. It was not attempted: a cold start appends joint views of its own, and the proof of suspects-3 does not cover their reversal.
- **Test:** `TestRemovalSurvivesTwoWipesAndARebootOfTheLeader`, an expected failure.
