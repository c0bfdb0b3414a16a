# inputs-4

Status: closed

- Finder: a model tester (inputs).
- Symptom: `.import` cascaded deletes after `PRAGMA foreign_keys = OFF`.
- Cause: The loader's requests omitted the script's PRAGMAs.
- Fix: `.import` and `.copy` run under the script's PRAGMAs.
- Test: `TestImportUsesScriptPragmas`.
