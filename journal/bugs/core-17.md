# core-17: a transfer just after an election failed

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** a new leader called a healthy voter unreachable, with an error that nothing retries. A stopping leader could exit without a handover.
- **Cause:** a voter that had not answered yet was treated like one that had stopped answering.
- **Fix:** during the first two election timeouts of a term, that refusal is temporary, and the router repeats the request.
- **Test:** scenario "transfer before the first answer". `TestFullLeaderHoldsWritesForItsSuccessor` no longer retries its transfer.
- **Cost:** the final refusal for a dead target can come 1 s later.
