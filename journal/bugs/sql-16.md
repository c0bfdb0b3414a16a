# sql-16

Status: closed

- Finder: a model tester (sql).
- Symptom: Through libSQL and HTTP, a computed `numeric` of a view on untyped tables compared as text.
- Cause: Only tables caused translation.
- Fix: Such a view counts as typed.
- Test: `TestTranslationKeepsValuesOrRefuses/TranslatedViewOfUntypedTable`.
