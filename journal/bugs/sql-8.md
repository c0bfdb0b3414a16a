# sql-8

Status: closed

- Finder: a model tester (sql).
- Symptom: On a table without a marker, `->>` compared JSON numbers as text.
- Cause: The check took the text of a number for that number.
- Fix: The statement fails and names the markers. Compare rows deleted by such a condition with a backup.
- Test: `TestTranslationKeepsValuesOrRefuses/JSONNumberInUnmarkedTable`.
- Costs and limits: On a marked table, a number parameter next to `->>` is still bound as text.
