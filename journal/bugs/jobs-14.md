# jobs-14: `CREATE UNIQUE INDEX` reported a duplicate that its transaction had deleted

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** A request that deleted the only duplicate and created a unique index failed if another client deleted that row during the build.
- **Cause:** The build kept its error from an earlier version than the one on which the other statements ran.
- **Fix:** If rows have changed since the failure and the command has another statement, it runs again as a long write.
- **Test:** `TestIndexBuildReportsNoDuplicateThatItsTransactionDeletes` (internal/sql/sqltest).
- **Cost:** Such a command with a real duplicate builds the index twice before it fails.
