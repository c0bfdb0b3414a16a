# translation4-3: a trigger's `SELECT *` stored later columns without their conversion

- **Finder:** a model tester (translation).
- **Symptom:** After `ADD COLUMN` on both tables, the trigger stored `'1'` for true, and a timestamp in a `DATE` column. Release 0.4.0 refused the write.
- **Cause:** Commit 1c29cf1 kept the star of a plain copy, so that the trigger would follow new columns. It left those to the audit, which checks only numbers and lengths.
- **Fix:** That change is undone. The write gives 0A000 until the trigger is created again.
- **Test:** `TestDefinitionsAndValuesSurviveChanges/StarInTriggerWithOtherTypes`.
- **Cost:** A harmless new column needs the trigger created again too, so the reproducer's case `sql-1-star-in-trigger` still reports its bug.
