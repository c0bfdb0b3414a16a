# jobs-7: a long write read an outdated `sqlite_sequence`

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** A long write that first inserted a row and then read `sqlite_sequence` committed a value from before a concurrent insert.
- **Cause:** The pages that supplied the retired keys were exempt from validation, and stayed in SQLite's cache for the client's own read.
- **Fix:** If the command or any definition names `sqlite_sequence`, its pages are validated like any others. Otherwise its rows are validated, as in [jobs-6](jobs-6.md).
- **Test:** `TestLongWriteThatReadsSequenceTableIsSerializable` (internal/sql/sqltest).
- **Cost:** Such a long write restarts after any change of `sqlite_sequence`.
- **Notes:** The finding proposed the authorizer. The text is searched instead, because SQLite's transfer optimization for `INSERT ... SELECT *` need not report a read.
