# transactions-5: a resumed transaction committed a key that another row had had

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** A follower paused during a `COMMIT`. Another client received, and deleted, the same key. After a leader change the transaction committed with it.
- **Cause:** Only a suspension kept the reserved keys. Every other failure released them, although the origin may miss any failure and resume, and the next leader trusts every key below the stored ceiling.
- **Fix:** After any failure, the keys of a resumable transaction stay reserved until its origin rolls it back, or for 75 s. An origin that has lost contact for longer does not resume it.
- **Test:** `TestKeyStaysReservedAfterAFailureThatTheOriginMayMiss` (internal/sql/sqltest), `TestResumptionIsRefusedAfterALongLossOfContact` (internal/node/router).
- **Cost:** A forwarded `COMMIT` that fails leaves a gap in the keys, as in PostgreSQL.
