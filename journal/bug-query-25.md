# query-25: a statement that crashes a leader also crashes the next one

- **Finder:** a model-written review.
- **Symptom:** [guards-1](bug-guards-1.md) was the only known statement of this kind. A panic in a job's own code would have ended each leader that resumed it.
- **Cause:** A forwarding node resends a write to one more leader, and later leaders resume batched statements and cleanups. Only the parser, the translator and SQLite recovered from a panic.
- **Fix:** The known trigger is fixed. A panic on a job's goroutine now fails that job, or delays a cleanup by a second. The resend stays, because it is what hides a leader change from clients.
- **Test:** That of guards-1, and `TestPanicOfAJobFailsOnlyItsStatement` (internal/sql/sqltest), which injects the panics.
- **Cost:** None.
- **Notes:** A panic on the executor still ends the process, and no input is known that causes one. A `recover` there was considered and not built: the page store could be half written, and sealing that state would replicate it.
