# jobs-6: a long write blocked unrelated tables through `sqlite_sequence`

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** Beside a long write that changed `sqlite_sequence`, writes that changed it for other tables waited, and the blocking timeout canceled the long write.
- **Cause:** All tables share one page of `sqlite_sequence`, and a job was validated and merged by pages.
- **Fix:** A long write leaves that table's pages out of its merge. Its final step checks that the rows of the tables that it wrote are unchanged, and applies its own row changes with SQL.
- **Test:** `TestLongDeleteIgnoresInsertIntoAutoincrementTable`, `TestLongInsertIntoAutoincrementTableIgnoresOtherSequences`, `TestLongWriteConflictsOnItsOwnSequence` and `TestLongWriteThatSplitsSequenceTableKeepsOtherRows` (internal/sql/sqltest).
- **Cost:** The final step of a long write reads `sqlite_sequence` on the writer.
- **Notes:** The merge by pages remains for a write that names the table, or changes which pages it has, and for a table of more than 64 pages. Only that merge keeps the freelist right after a split.
