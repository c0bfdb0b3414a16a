# translation4-2: after a rename in one table, a view missed the rebuild of another

Status: closed

- **Finder:** a model tester (translation).
- **Symptom:** The view divided 5.00 by 2 as integers, as in release 0.4.0.
- **Cause and fix:** Those of [translation4-1](translation4-1.md). The view now gives 0A000.
- **Test:** `TestDefinitionsAndParametersStayUsable/RebuildAfterARenameElsewhere`.
