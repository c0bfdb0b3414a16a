# ops14-1: a standalone node refused its complete disk after it had refused an old image

Status: closed

- **Finder:** a model tester (operations).
- **Symptom:** a standalone node with an archive rebooted on an old image, and exited as documented. It then refused the newest disk too, and advised a restore, until another reboot.
- **Cause:** `identity.Open` wrote a token for the image before `openRollbackCheck` refused the start. That token refuted the complete disk.
- **Fix:** the refused start empties the token, if it created the token and persisted nothing (`WithdrawNewToken`). Every further start of the image is compared with the archive again.
- **Test:** `TestRolledBackStandaloneNodeServesOnceTheNewerDiskReturns` (test/archive) and `TestOnlyANewAndUnusedTokenIsWithdrawn`.
- **Cost:** none.
- **Open:** a process that is killed during the comparison leaves its token. A reboot removes it. Until then, the complete disk is refused. `TestStandaloneDiskOpensAfterAKillBeforeTheWithdrawalOfAnImageToken` confirms both at the unit level, the refusal as an expected failure. No fix was attempted.

**Closed in 0.6.0** by the [host mark](../decisions/host-mark.md), which replaced the rules and tests above. `TestStandaloneDiskOpensAfterARefusedStartOfItsImage` covers it.
