# locks8-6: a large portal failed 30 s after a leader transfer

Status: closed

- **Finder:** a model tester (locks). It was a regression of the fix of [long-portal](long-portal.md).
- **Symptom:** A transaction inserted a row and fetched 130 MB in 42 s. After a transfer it failed with "the unfetched rows of suspended portals exceed 100663296 bytes". 0.4.0 finished it.
- **Cause:** The node buffered the rest of the statement as a precaution, and treated a full buffer as an error.
- **Fix:** That completion is optional. It buffers up to 95 MiB, or as much as memory allows, and continues as the client fetches.
- **Elsewhere:** A follower reads ahead to keep its transaction alive on the leader, and stopped once its portals held 48 MiB. The transaction could then end after one minute instead of five. It now uses the same limit, and no longer fails a portal for lack of memory.
- **Test:** `TestReadAheadOfAPortalStopsAtItsLimitWithoutAnError` (internal/protocol/pgwire).
- **Cost:** An idle portal on a follower can buffer 95 MiB instead of 48.
