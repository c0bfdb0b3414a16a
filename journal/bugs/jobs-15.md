# jobs-15: `integrity_check(sqlite_schema)` in a long write added 1 GiB of free pages

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** The statement failed with the growth limit, and the file kept the reserved pages.
- **Cause:** SQLite also walks the freelist for that table, and a job's freelist grows as it is read.
- **Fix:** That check moves the command to the writer, like a check of the whole file. Either now stops the job from reserving pages at once.
- **Test:** `TestSchemaCheckInLongWriteDoesNotGrowTheFile` (internal/sql/sqltest).
- **Cost:** None.
- **Notes:** The first fix only interrupted the statement at its next poll, by when the reproducer's file had grown from 2,939 to 37,581 pages.
