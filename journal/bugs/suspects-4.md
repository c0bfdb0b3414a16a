# suspects-4: a canceled write waited for a long write

Status: closed

- **Finder:** a model tester (suspects).
- **Symptom:** A write with a `statement_timeout` of 1 ms got 57014 only when a long write to its table ended, seconds later.
- **Cause:** `writeQueue.cancel` found the write executing and left it to the executor. The executor had polled for the last time, and `blockWrite` put the write behind the table lock without reading its cancellation.
- **Fix:** `cancel` stores the cancellation before it reads the phase, and `blockWrite` stores the phase before it reads the cancellation. One of them therefore ends the write. No other code returns a write to `phaseQueued`.
- **Test:** `TestWriteThatWasCanceledWhileExecutingIsNotBlocked` (internal/sql/writer).
- **Cost:** None.
