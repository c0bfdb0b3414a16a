# history-7

- Finder: a model tester (history).
- Symptom: Long writes and libSQL commits exceeded the statement timeout, and a forwarded `COMMIT` that timed out had an unknown outcome.
- Cause: A job had one deadline for all statements; `BEGIN` and `COMMIT` had none; a canceled commit did not wait for the leader.
- Fix: The statement timeout limits each statement of a long write, and `BEGIN` and `COMMIT` over libSQL. A forwarded `COMMIT` waits 1 s more for its outcome.
- Test: `TestTimeoutLimitsEachStatementOfALongWrite` (internal/sql/sqltest), `TestForwardedCommitThatIsCanceledHasAKnownOutcome` (internal/node), and for the libSQL `COMMIT` `TestRefusedRowLockEndsAStreamTransaction`. The first two failed with their fixes reverted.
- Cost: None known.
- Open: A relayed libSQL call that times out still has an unknown outcome.
