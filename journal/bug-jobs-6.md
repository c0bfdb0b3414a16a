# jobs-6: a long write blocks unrelated tables through `sqlite_sequence` (open)

- **Finder:** a model tester (jobs).
- **Symptom:** Beside a long write that changes `sqlite_sequence`, writes that change it for other tables wait, and the blocking timeout cancels the long write.
- **Cause:** All tables share one page of `sqlite_sequence`, and a job is validated and merged by pages.
- **Fix:** None was attempted. The final step must merge that table by rows. That also needs a fallback for a job that reads the table itself or splits its page, and an error there would corrupt the file.
- **Test:** `TestLongDeleteIgnoresInsertIntoAutoincrementTable` (internal/sql/sqltest). It is an expected failure.
- **Cost:** None.
