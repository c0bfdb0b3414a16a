# final4-4: two power failures in quick succession leave a gap in the archive (open)

- **Finder:** a model tester (archive), against the fix of [checks-3](bug-checks-3.md).
- **Symptom:** The states just before the first failure cannot be restored, and neither the status nor `archive verify` reports it. The database and its latest state are intact.
- **Cause:** By reading, the second failure interrupts the upload of the bridge. `beginBranch` then takes that unlinked history as its predecessor.
- **Not attempted:** It should bridge from the last linked history.
- **Test:** None yet. The finder's script is a race, which showed the gap in two of three runs.
- **Related lead:** Two testers each saw `restore --time` once omit a write that was acknowledged 1 to 2 ms before the target, when a history ended just after its checkpoint. Neither could repeat it. Both guess that the history's end time is taken after its last index is chosen.
