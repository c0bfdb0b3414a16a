# clients-19

Status: closed

- Finder: a model tester (clients).
- Symptom: `/db/load` refused a chunked `text/plain` dump above 96 MiB.
- Cause: It was buffered whole.
- Fix: `/db/load` restores a chunked `text/plain` dump of any size.
- Test: `TestChunkedDumpBeyondTheBodyLimitIsRestored` (internal/protocol/httpapi), which failed with the fix reverted.
- Cost: None known.
