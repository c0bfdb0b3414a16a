# inputs-6

Status: closed

- Finder: a model tester (inputs).
- Symptom: `.import` skipped exported rows of empty text or of NULLs.
- Cause: the test for a blank row ignored quotes, and a row of NULLs equals a spreadsheet's blank row.
- Fix: a row of quoted blank text is kept, and CSV output quotes text of only spaces. In a file of the form that the shell writes, a row of empty fields is an error without `--empty-rows`.
- Test: `TestImportKeepsRowOfEmptyText`, `TestImportDropsNoExportedRowOfNulls`.
- Cost: such a file from a spreadsheet needs `--empty-rows=skip`.
