# jobs-12

- Finder: a model tester (jobs).
- Symptom: `DROP COLUMN` could turn an untyped table into a typed one.
- Cause: The only marker was in that column.
- Fix: A constraint takes over the marker.
- Test: `TestTranslationKeepsValuesOrRefuses/DroppedMarkerColumn`.
- Costs and limits: Still open, not attempted: `DROP INDEX` of a form index on an unmarked table (`TestKnownTranslationBugs/DroppedFormIndex`).
