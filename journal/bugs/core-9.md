# core-9: a large archive can be unrestorable while its status is healthy

Status: open for damage beyond the parity

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** `archive verify` reports objects that expire while it runs. A changed byte in 50 GB takes the leader about a day to find.
- **Cause:** `verify` kept the list of checkpoints from its start. The leader read a random 16 MiB every 25 s, which gave no bound: after reading as much as the archive holds, it had still missed 37% of it.
- **Fix:** after a problem, `verify` reads the head again. If retention has advanced, it repeats for the remaining checkpoints, without the objects that were intact. A finding of the leader now [survives its term](operations-4.md).
- **Second fix:** the leader reads the objects in a fixed order, and stores its cursor in the archive. The order is by a hash of the name, because in the order of names new objects would keep the pass from returning to old ones. Pages also get the part of the 16 MiB that the log leaves.
- **Third fix:** objects have [parity](../decisions/archive-periods.md#parity), so a changed byte no longer matters. That entry argues why larger damage cannot be removed.
- **Open:** for such damage, a pass over 50 GB takes 21 hours, or 41 if the log uses its half (computed). That keeps the documented 16 MiB every 25 s. Corruption in the store's media changes no metadata, so finding it within a minute means reading 50 GB a minute. `verify` checks the log's checksums and continuity, and does not apply it.
- **Considered:** a program that rewrites an object does change its modification time, so the leader could read such objects first. That was not built. It needs a `stat` of about 14,000 files every 25 s (computed), misses changes across a leader change, and does not shorten the worst case.
- **Test:** `TestVerifyIgnoresObjectsThatExpireWhileItRuns`, `TestEachSweepFindsDamageAcrossLeaderChanges`, `TestChangedByteInEveryObjectIsRestoredAndRewritten`; `TestOneInspectionFindsDamageBeyondRepairInALargeArchive` is an expected failure.
- **Cost:** one more read every 25 s, and one more write if the archive exceeds the sample.
