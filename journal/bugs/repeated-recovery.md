# repeated-recovery: a Go client that was idle through two recoveries never found the cluster

Status: closed

- **Finder:** a lead of a model tester (transactions), reproduced by a model developer with three `quorate sql` shells.
- **Symptom:** While a member of the first cluster still ran, every request failed until the client was created again. Nothing ran.
- **Cause:** The fix of identity-8 recognized only the direct successor of the client's cluster. No release has the bug.
- **Fix:** 4 bytes of a recovered cluster's ID are those of its predecessor plus 1. The client treats an ID that is 2 to 16 ahead like the direct successor. Copying the bytes unchanged was rejected, because an election could then return a client to an ancestor.
- **Test:** `TestClientLeavesRunningMembersOnlyForTheirRecoveredSuccessor/two_recoveries`, `TestAncestorsAndSiblingsAreNoLaterGeneration` (client).
- **Cost:** Two recoveries of the same cluster differ in 48 random bits instead of 80.
