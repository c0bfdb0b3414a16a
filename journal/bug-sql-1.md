# sql-1

- Finder: a model tester (sql).
- Symptom: A trigger or view kept the old definition of a replaced view or rebuilt table.
- Cause: Its stored translation recorded no dependency.
- Fix: A new definition records a digest of each view, and the type, `NOT NULL` and primary key of each column on which it relies, and gives 0A000 after one changes. It identifies tables and columns by token number, because `RENAME` does not rewrite comments. A trigger of 0.3.0 or 0.4.0 that rounds a `numeric` or limits text to a former type gives 0A000 too.
- Test: `TestTranslationKeepsValuesOrRefuses/ReplacedViewInTrigger`, `TestDefinitionsAndValuesSurviveChanges/RebuiltTriggerTarget`, `RebuiltAfterRename`, `DroppedNotNull`, `DroppedPrimaryKey`, `StarInTrigger`, `RebuiltTargetOfOldTrigger`, and `TestMigrationsMatchPostgreSQL`.
- Costs and limits: Any change of a used column's type requires creating the definition again, also a harmless one. A digest of a whole table was rejected, because it would stop writes after unrelated changes. The reproducer expects the new result, where the statement now fails. Open: 0.4.0 stored a view's query in place of its name, which cannot be told from a written subquery (`TestKnownTranslationBugs/ViewInOldTrigger`), and recorded no other column facts.
