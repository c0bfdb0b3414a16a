# query-26 and core-19 (partly open)

- Finder: a model-written review.
- Symptom: graceful stops can fail requests of the documented pools.
- Fixed: a pool that connects during the drain (clients-16), and a transaction with a suspended portal (transactions-11, history-9).
- Open, reproduced with graceful stops alone: a waiter can take a locked row on the new leader before its holder resumes, which then gets 40001. Locks are not replicated, so a fix needs the new leader to hold waiters until every member has resumed its transactions. It was not attempted, for lack of time.
- Test: `TestNewLeaderKeepsARowForItsHolder`, an expected failure.
- Not reproduced: a request that fails after two graceful leader changes. By reading, only a leader that ends without answering counts toward that limit. The attempt failed earlier, on the race above. The driver that once made no progress stays undiagnosed.
