# core-12: `recover` took a refused connection as proof

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** a majority that had moved to other addresses counted as dead.
- **Cause:** a refused connection says only that nothing listens at the old address.
- **Fix:** it counts as unreachable. See [identity-2](identity-2.md), also for the cost.
- **Test:** `TestRecoveryIsRefusedWhileAQuorumMayExist` has a step with refused connections.
- **Mistake:** the stricter guard at first told a running survivor to pass `--force`, which failed `TestRecoveryAfterALostMajority`. The command now checks the lock first.
