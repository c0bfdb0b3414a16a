# sql-1

Status: open

- Finder: a model tester (sql).
- Symptom: A trigger or view kept the old definition of a replaced view or rebuilt table.
- Cause: Its stored translation recorded no dependency.
- Fix: A new definition records a digest of each view, and the type, `NOT NULL` and primary key of each column on which it relies, and gives 0A000 after one changes. It identifies tables and columns by token number, because `RENAME` does not rewrite comments. A trigger of 0.3.0 or 0.4.0 that rounds a `numeric` or limits text to a former type gives 0A000 too.
- Test: `TestTranslationKeepsValuesOrRefuses/ReplacedViewInTrigger`, `TestDefinitionsAndValuesSurviveChanges/RebuiltTriggerTarget`, `RebuiltAfterRename`, `DroppedNotNull`, `DroppedPrimaryKey`, `StarInTrigger`, `RebuiltTargetOfOldTrigger`, and `TestMigrationsMatchPostgreSQL`.
- Older definitions: The first `DROP TABLE`, `DROP VIEW` or `ALTER TABLE` other than `ADD` after the upgrade infers their dependencies and writes the comments. It records types without their length, width or precision, and for a trigger only the columns that a `pg_*` call reads or computes. A summed integer keeps its width, as the seeded test showed to be necessary. A copy of a view is recognized by its tables, and its alias, text or columns. Refusing the schema change was rejected, because a migration may replace the dependent definition later. Tests: `TestDefinitionsAndParametersStayUsable/ViewInOldTrigger`, `ReplacedViewInOldTrigger`, `RebuildUnderOldTrigger`, `DroppedNotNullUnderOldView`, `ReplacedViewUnderOldView`, and `TestSchemaChangeSequencesMatchPostgreSQL`.
- Star in a trigger: A plain copy keeps its star; see [translation4-3](translation4-3.md).
- Costs and limits: Most changes of a used column's type, and any change of a copied view other than `RENAME`, require creating the definition again, also harmless ones. A digest of a whole table was rejected, because it would stop writes after unrelated changes. Open: a change from before the upgrade is found only if a copy has its view's name as its alias and differs in constants alone, or by the limits of a trigger's target. Other differences could come from another release's translator (`TestKnownTranslationBugs/ViewReplacedBeforeUpgrade`).
