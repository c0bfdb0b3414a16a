# query-25: a statement that crashes a leader also crashes the next one

Status: closed

- **Finder:** a model-written review.
- **Symptom:** [guards-1](guards-1.md) was the only known statement of this kind. A panic in a job's own code would have ended each leader that resumed it.
- **Cause:** A forwarding node resends a write to one more leader, and later leaders resume batched statements and cleanups. Only the parser, the translator and SQLite recovered from a panic.
- **Fix:** The known trigger is fixed. A panic on a job's goroutine now fails that job, or delays a cleanup by a second. A panic while a session runs a statement or commits, on the writer or elsewhere, breaks that session like a trap of SQLite, so its transaction is rolled back. The resend stays, because it is what hides a leader change from clients.
- **Test:** That of guards-1, `TestPanicOfAJobFailsOnlyItsStatement`, `TestPanicOnTheWriterFailsOnlyItsTransaction` and `TestTransactionCannotCommitAfterAPanic` (internal/sql/sqltest), which inject the panics.
- **Cost:** None.
- **Notes:** A panic inside the page store, or in a step on the writer, such as a job's merge of pages, still ends the process on purpose. A step has no rollback: it changes the pages, their reservations and the staging state one after another, so the writer would replicate a half-written database. The page store's cache and mutex are shared with all readers. An exit discards exactly what has not been sealed, as after an I/O error. The repetition is bounded: a write is resent to one more leader, a batched statement fails after three, and a cleanup is suspended. No input is known that causes such a panic. `TestPanicInAStepEndsTheProcessBeforeItsPagesCommit` checks the exit.
