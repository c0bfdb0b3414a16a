# initial-user-race: a new cluster refused its initial password once

Status: closed

- **Finder:** `TestChurnInjectsEachFaultAndLosesNothing`, once in CI. The cause was found by reading; the cluster's failure was not repeated.
- **Symptom:** The first request to a new cluster with `--admin-password-file` got 401. Release 0.5.0 has the same code.
- **Cause:** The lookup read the catalog twice. If the leader's record of the initial user arrived in between, the first read had no such user, and the second said that the initial password no longer applied.
- **Fix:** It reads one catalog.
- **Test:** `TestInitialUserIsFoundWhileItsRecordIsStored`.
