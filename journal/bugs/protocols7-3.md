# protocols7-3: a close during a statement was ignored

Status: closed

- **Finder:** a model tester (protocols).
- **Symptom:** Behind a proxy that hides disconnects, a Go transaction that timed out while it waited for a row then took the lock and kept it.
- **Cause:** The fix of core-20 knew a used baton only once its call had ended.
- **Fix:** The registry knows the running calls, and a `close` marks the stream to end with its call.
- **Test:** `TestCloseDuringACallEndsTheStreamAfterIt` (internal/protocol/hrana).
- **Cost:** One map entry for each call of a transaction. The statement itself is not canceled.
