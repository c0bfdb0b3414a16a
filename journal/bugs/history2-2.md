# history2-2: `/db/resolve` confirmed a request that was rolled back

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** A keyed libSQL `batch()` violated a constraint, and `/db/resolve` answered `true` for its key.
- **Cause:** A request stores its key together with its error, and the resolution took every used key for a commit.
- **Fix:** The resolution reads the stored result. If that has an error or is not retained, it refuses and says to resend the request. It cannot answer `false`, because the record does not say whether the request was atomic.
- **Test:** `TestRequestThatStoredItsErrorIsNotResolvedAsCommitted` (internal/node). The finder's script now stops at the refusal, because it expects `true` or `false`.
- **Cost:** One more log round trip for a commit that is resolved as `true`.
