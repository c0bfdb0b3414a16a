# inputs-5

- Finder: a model tester (inputs).
- Symptom: `.import` took a data row for the header and dropped the rows before it.
- Cause: Any ten records could be titles.
- Fix: `.import` refuses a header that has fewer values than a row before it.
- Test: `TestImportRefusesDataRowAsHeader`.
- Limit: a data row that is as wide as the earlier ones and holds only column names still counts as the header.
