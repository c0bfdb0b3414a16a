# A large write on nearly full volumes had an unknown outcome

Status: closed

- **Finder:** a model tester, as a lead.
- **Symptom:** An `UPDATE` of 223 MiB, with 22 MiB above the reserve on each of three nodes, gave `outcome_unknown` in 7 of 9 runs, each with about four leader changes.
- **Cause:** The write's own temporary files and pages made the leader look fuller than the others, so it transferred the leadership. The resent write did the same to the successor.
- **Fix:** That decision ignores temporary files, and waits while a long write runs on the writer. A refusal that another voter could avoid still causes a transfer. All 9 runs then gave `disk is full`, with one transfer in all.
- **Test:** `TestLeaderKeepsLeadingIfOnlyTemporaryFilesFillItsVolume` (internal/node). It does not cover the wait for a long write.
- **Cost:** A nearly full leader can transfer later.
