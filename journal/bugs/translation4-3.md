# translation4-3: a trigger's `SELECT *` stored later columns without their conversion

Status: closed

- **Finder:** a model tester (translation).
- **Symptom:** After `ADD COLUMN` on both tables, the trigger stored `'1'` for true, and a timestamp in a `DATE` column. Release 0.4.0 refused the write.
- **Cause:** Commit 1c29cf1 kept the star of a plain copy, so that the trigger would follow new columns. It left those to the audit, which checks only numbers and lengths.
- **Fix:** A kept star has a marker, and each audit compares the columns of both tables again. If one needs a conversion, the write gives 0A000 until the trigger is created again. The first fix only undid the commit, which also refused harmless columns.
- **Test:** `TestDefinitionsAndValuesSurviveChanges/StarInTriggerWithOtherTypes` and `StarInTrigger`.
- **Cost:** As in PostgreSQL and SQLite, the trigger fails while only one of the tables has the new column. The reproducer does not expect the refusal, and stops at it.
