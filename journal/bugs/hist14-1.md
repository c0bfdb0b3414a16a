# hist14-1: a node that has just lost its leader refuses a new password

Status: open

- **Finder:** a model tester (history).
- **Symptom:** A user is added, or a password changed, right after a node was removed or partitioned. For about a second, that node answers 401 or 28P01 instead of 503 or 57P03, so a client with a second host does not try it. No data is affected.
- **Cause:** `hasCurrentUsers` trusts `IsCaughtUp`, which lasts for two election timeouts. The leader confirms an accepted login, but not a refusal.
- **Fix:** Not attempted. A partitioned node can only learn it from a read confirmation before each refusal, which any client without a password could then cause and keep waiting.
- **Test:** `TestRemovedNodeThatLacksAUserReportsOutdatedUsers`, an expected failure.
