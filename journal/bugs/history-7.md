# history-7

Status: closed

- Finder: a model tester (history).
- Symptom: Long writes and libSQL commits exceeded the statement timeout, and a forwarded `COMMIT` that timed out had an unknown outcome.
- Cause: A job had one deadline for all statements; `BEGIN` and `COMMIT` had none; a canceled commit did not wait for the leader.
- Fix: The statement timeout limits each statement of a long write, and `BEGIN` and `COMMIT` over libSQL. A forwarded `COMMIT` waits 1 s more for its outcome.
- Test: `TestTimeoutLimitsEachStatementOfALongWrite` (internal/sql/sqltest), `TestForwardedCommitThatIsCanceledHasAKnownOutcome` (internal/node), and for the libSQL `COMMIT` `TestRefusedRowLockEndsAStreamTransaction`. The first two failed with their fixes reverted.
- Cost: None known.
- Second fix: A relayed libSQL call that exceeded `timeout` still had an unknown outcome. The call now carries its remaining time, the stream's owner enforces it, and the relaying node waits 1 s more (`TestRelayedCallWaitsForItsOutcomeAfterTheTimeout`). An owner of an earlier release ignores that field, so its call is canceled 1 s late.
