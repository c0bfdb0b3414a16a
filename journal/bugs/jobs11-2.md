# jobs11-2: the read-ahead of portals took all request memory

Status: closed

- **Finder:** a model tester (jobs). The fix of [locks8-6](locks8-6.md) was incomplete.
- **Symptom:** From 30 s after a leader transfer, four large cursors made unrelated writes of 1 to 4 MB fail with 53000.
- **Cause:** The optional read-ahead stopped only when a reservation failed.
- **Fix:** Beyond 512 KiB, it stops while more than half of the request memory is in use. A follower still reads 512 KiB at each keepalive, because its transaction would otherwise end.
- **Test:** `TestReadAheadOfAPortalStopsWhileMemoryIsScarce` (internal/protocol/pgwire).
- **Cost:** It caused [jobs12-3](jobs12-3.md). While both memory and disk space are scarce, a larger portal completes only as its client fetches, so its transaction moves to the new leader later, or too late.
