# identity-4: a full leader handed over to a lagging voter

Status: closed

- **Finder:** a model tester (identity).
- **Symptom:** writes stopped while the voter with the most free space fetched a snapshot.
- **Cause:** a transfer stops service for up to 500 ms, and accepted any responsive voter. The disk monitor always named the same one.
- **Fix:** the core refuses before it stops service, unless the target is storing this term's entries and lags by at most one election timeout (four without a named target). The router retries that refusal. Both disk monitors try their candidates in order, and a voter that can take over outranks all others.
- **Test:** scenario "transfer to a lagging voter".
- **Cost:** if every follower lags by over 2 s, a stopping leader exits without a transfer.
- **Rejected:** leaving lagging voters out of the space budget, because a short lag could then cause "disk is full".
