# suspects-9: a new cluster stayed at the version of 0.3.0

Status: closed

- **Finder:** a model tester (suspects).
- **Symptom:** a member died just after `init`, and open transactions did not survive a leader change.
- **Cause:** every cluster began at version 2, and the raise needed a report from each member.
- **Fix:** a vote carries the newest version of its sender, and a bootstrap needs the vote of every founder. The first view stores the minimum, which takes effect when it is applied. A founder of an earlier release sends 0; the view then keeps its old format, and the version rises as before.
- **Test:** `TestNewClusterHasTheLatestVersionWithoutMemberReports`, and the scenario "initial cluster version is that of the oldest release".
- **Cost:** view format 3, in new clusters only.
