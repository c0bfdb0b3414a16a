# identity-11: with a long election timeout, a clone or a standby displaces a healthy voter

Status: closed

- **Finder:** a model tester (identity), by reading.
- **Symptom:** from an `--election-timeout` of 10 s, a clone can take the row of an original that answers every heartbeat. From 30 s, a standby can take a healthy voter's slot, and a healthy standby can expire.
- **Cause:** the timeouts of 1 s and 3 s are fixed, while the interval between heartbeats is up to a tenth of the election timeout.
- **Fix:** none of the three changes applies to a process that the leader still counts as responsive, a limit that scales. A reset or a claimant at the same address is evidence by itself, and keeps its 125 ms.
- **Considered:** scaling all timeouts. That would also delay the replacement of a wiped node.
- **Test:** `TestSilenceBetweenSlowHeartbeatsChangesNothing`.
- **Cost:** none up to an election timeout of 2 s. Above it, a takeover waits for half of the timeout.
