# jobs-9: a migration in an interactive transaction always failed with 40001

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** `ADD COLUMN ... NOT NULL` and a long `CREATE INDEX` in one transaction conflicted on every attempt.
- **Cause:** SQLite reports the columns of its internal check as the result of that `ADD COLUMN`, and the job's substitute reports none, so the digests differed.
- **Fix:** No `ALTER TABLE` has result columns. An earlier commit had made that change without a test of this case.
- **Test:** `TestMigrationThatAddsRequiredColumnCommitsAsJob` (internal/sql/sqltest).
- **Cost:** None.
