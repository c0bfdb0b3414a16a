# inputs-6

- Finder: a model tester (inputs).
- Symptom: `.import` skipped exported rows of empty text.
- Cause: The test for a blank row ignored quotes.
- Fix: `.import` keeps a row of quoted blank text, and CSV output quotes text of only spaces.
- Test: `TestImportKeepsRowOfEmptyText`.
- Limit: a row of only NULLs equals a spreadsheet's blank row and is still skipped, as documented.
