# operations-3

Status: closed

- Finder: a model tester (operations).
- Symptom: `.copy`, a dump in `quorate sql`, and a copy from an untyped table through libSQL or HTTP rounded values for a typed table.
- Cause: Stored values were converted as new input.
- Fix: Each fails instead, also in a new trigger. A row of a dump is recognized by its layout, which is the same in all releases.
- Test: `TestTranslationKeepsValuesOrRefuses/CopyFromUntypedTable`, `TestCopyRefusesValuesThatATypedTableWouldChange`, `TestDefinitionsAndValuesSurviveChanges/DumpOfOtherForms`, `CopyInTrigger`.
- Costs and limits: A written `INSERT INTO "t" VALUES(...)` without any space is refused instead of rounded. An existing test expected the rounding in a trigger; it now expects the refusal, and then writes the cast. Open: outside `quorate restore`, `LIKE` in a dumped index of a marked table gets PostgreSQL's meaning, since nothing distinguishes it from a new index (`TestKnownTranslationBugs/DumpedPartialIndex`).
