# inputs-5

Status: closed

- Finder: a model tester (inputs).
- Symptom: `.import` took a data row for the header and dropped the rows before it.
- Cause: any ten records could be titles.
- Fix: the header needs more values than each row before it, and the skipped lines are reported. A first fix still accepted an equally wide row.
- Test: `TestImportRefusesDataRowAsHeader`, `TestImportRefusesHeaderBelowAnEquallyWideRow`.
- Cost: a file of one column cannot have a title.
