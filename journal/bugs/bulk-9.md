# bulk-9: a batched statement that a full disk refused could not be repeated under its key

Status: closed

- **Finder:** a model's test of jobs beside random refusals of disk space.
- **Symptom:** after its first batch was refused, each retry with the same idempotency key got the same error, although the disk had space again.
- **Cause:** a batched statement that has changed no row ends at an error, and stored every such error as its result. Other writes do not store a refusal.
- **Fix:** that error is returned as a refusal, and the key stays unused.
- **Test:** `TestBatchedStatementThatAFullDiskRefusesCanBeRepeatedUnderItsKey` (internal/sql/sqltest).
