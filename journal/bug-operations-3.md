# operations-3

- Finder: a model tester (operations).
- Symptom: `.copy`, and `INSERT ... SELECT` from an untyped table through libSQL or HTTP, rounded values for a typed table.
- Cause: Stored values were converted as new input.
- Fix: Both fail instead. Compare copied rows with their source.
- Test: `TestTranslationKeepsValuesOrRefuses/CopyFromUntypedTable`, `TestCopyRefusesValuesThatATypedTableWouldChange`.
- Costs and limits: The same rule in triggers broke an existing test, so they still round. Still open: the literals of a dump in `quorate sql` look like new input (`TestKnownTranslationBugs/DumpOfOtherForms`).
