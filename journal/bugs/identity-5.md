# identity-5: silent standbys never expired

Status: closed

- **Finder:** a model tester (identity).
- **Symptom:** under steady replacement with new node IDs, the view filled and replacement 60 could not join.
- **Cause:** each leader measured silence from the start of its term.
- **Fix:** each heartbeat reports the absence of one standby, in fields that 0.4.0 ignores, and the next leader continues from it. That leader still waits 1 s for an answer. A full view also gives up a standby that has been silent for 3 s when a node waits to join.
- **Test:** `TestStandbyAbsenceOutlastsLeadersAndProcesses`, `TestStandbyExpiresAfterItsAbsenceUnderEarlierLeaders`, `TestFullViewDeletesASilentStandbyForAJoiningNode`.
- **Cost:** about 20 bytes in each heartbeat while a standby exists. The count restarts if all processes stop at once.
- **Rejected:** a time in the row, which needs a membership change for each silence and comparable clocks.
