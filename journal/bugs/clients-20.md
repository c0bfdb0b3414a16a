# clients-20

Status: closed

- Finder: a model tester (clients).
- Symptom: a skipped `CREATE TABLE IF NOT EXISTS ... AS` repeated the previous row count, and a failed `COMMIT` in one request left a failed block.
- Cause: SQLite keeps its count across a schema statement, and the outcome did not tell a failed commit from a failed last statement.
- Fix: such a statement reports 0. `Outcome.IsCommitFailure` marks a failed commit; it is encoded in the row count, which older nodes ignore after an error.
- Test: `TestTranscripts`, changed_columns.txt and failed_commit.txt.
- Cost: none. HTTP keeps repeating `last_insert_id`, as rqlite and SQLite do.
- Also: the transcript tests hung in about 1 of 100 runs under load. The first guess was a lost wakeup in the scheduler; pgx's background reader had taken a response. They now call `SyncConn`.
