# suspects-3: two wipes and a restart during a removal stopped the cluster

Status: closed

- **Finder:** a model tester (suspects).
- **Symptom:** three of five voters had their disks and tokens, and never served again.
- **Cause:** the joint view needed three of the four new voters, and only the leader that had appended it could revert it.
- **Fix:** a *reversal quorum* is an exact majority of the old slots, and exact voters for at least half of the new ones. It may elect under an uncommitted joint view. Once it has stored an entry of the new term, that leader may append the old view again.
- **Test:** `TestInheritedViews`, and the mutation `revert-inherited-view` against its last scenario. The simulator's checker forbade every inherited reversal; it now requires this quorum, counted from the simulated disks.
- **Cost:** none. No message changes, so voters of 0.4.0 take part.
- **Rejected:** letting the restarted author prove that it never appended the final view. A leader sends entries before it has synced them, so its log is no such proof.

## Safety

Call the old view O, the joint view J and its final view F. A reversal quorum Q shares a voter with every majority of O and of F.

1. **One leader for each term.** A rival has O, J, F or a joint view that follows O or F. It needs a majority of O or of F, and so a vote from Q.
2. **No commit is lost.** Each commit is on a majority of O or of F. A voter of Q has it, and refuses a candidate without it. So F has not committed if a holder of J wins.
3. **F cannot return.** Votes alone would not ensure this: the voters could later elect a holder of F. But once Q has stored an entry of the new term, every later winner needs a vote from Q and so has that entry, which conflicts with the earlier F.
4. **The rest is the author's reversal.** A later leader with J appends a new F only after a commit on a majority of O. It therefore sees a committed reversal or prevents one.

A cold quorum of F could avoid Q only if all of Q's voters in F were damaged, which exceeds the fault budget of F.

If F has an odd number of slots, half of them is a majority and nothing is gained: [core-11](core-11.md).
