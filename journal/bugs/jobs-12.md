# jobs-12

Status: closed

- Finder: a model tester (jobs).
- Symptom: `DROP COLUMN`, `DROP INDEX` and `RENAME COLUMN` changed whether a table is typed.
- Cause: They removed the only marker, or changed the evidence from which the typing is inferred.
- Fix: The typing is read before and after each `ALTER TABLE` and each drop of a form index. If it differs, a constraint restores it: `quorate_untyped`, or `quorate_inferred` for a table that was typed by inference.
- Test: `TestTranslationKeepsValuesOrRefuses/DroppedMarkerColumn`, `TestDefinitionsAndValuesSurviveChanges/DroppedFormIndex`, `ChangedEvidenceOfTyping`.
- Costs and limits: Two schema queries for each such statement. A first fix predicted the result of `DROP COLUMN` only. Nodes of 0.4.0 ignore `quorate_inferred`.
