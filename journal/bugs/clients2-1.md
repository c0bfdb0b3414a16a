# clients2-1

Status: closed

- Finder: a model tester (clients).
- Symptom: A view with a computed `numeric` over untyped tables got PostgreSQL's `LIKE` and NULL order through libSQL and HTTP.
- Cause: The fix of sql-16 counted the whole view as a marked table.
- Fix: Only its computed columns keep their types, and the statement has SQLite's semantics.
- Test: `TestDefinitionsAndValuesSurviveChanges/ExactViewOfUntypedTable`.
