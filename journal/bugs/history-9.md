# history-9

Status: closed

- Finder: a model tester (history).
- Symptom: a leadership transfer aborted a transaction on a follower that had a partly fetched portal.
- Cause: closing the portal could not read the statement's log entry from the lost connection, and rolled back.
- Fix: the transaction resumes, repeats the statement, compares the delivered rows and stops at the same row. The same happens if the leader's answer lacks the log entry.
- Test: `TestSuspendedPortalSurvivesALeaderChangeAndEndsAtACancellation`.
- Cost: none.
