# sql-4

Status: open

- Finder: a model tester (sql).
- Symptom: `.copy`, a dump in `quorate sql`, and a copy from an untyped table through libSQL or HTTP rounded values for a typed table.
- Cause: Stored values were converted as new input.
- Fix: Each fails instead, also in a new trigger. A row of a dump is recognized by its layout, which is the same in all releases.
- Test: `TestTranslationKeepsValuesOrRefuses/CopyFromUntypedTable`, `TestCopyRefusesValuesThatATypedTableWouldChange`, `TestDefinitionsAndValuesSurviveChanges/DumpOfOtherForms`, `CopyInTrigger`.
- Costs and limits: A written `INSERT INTO "t" VALUES(...)` without any space is refused instead of rounded. An existing test expected the rounding in a trigger; it now expects the refusal, and then writes the cast.
- Second fix: A dump starts each definition that has `LIKE` with `CREATE /* quorate_sqlite_like */`. The translator then keeps its meaning, and SQLite does not store the comment (`TestDumpThatRunsAsStatementsGivesTheSameDump`).
- Open: A dump of an earlier release or of `sqlite3` has no such mark, and its statement equals that of a new index (`TestKnownTranslationBugs/DumpedPartialIndex`).
