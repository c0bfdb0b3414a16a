# history10-5: a deposed leader called a marked retry late

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** A retry whose mark came from the new leader reached the old one, and got "its idempotency key may have been evicted". No write was lost or repeated.
- **Cause:** The node compared the mark with its own log without confirming its leadership.
- **Fix:** It confirms the leadership before that refusal. Otherwise the request is routed again.
- **Test:** `TestOnlyAConfirmedLeaderRefusesAMarkBeyondItsLog` (internal/node).
- **Cost:** One round trip for such a refusal.
