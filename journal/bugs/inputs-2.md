# inputs-2

Status: closed

- Finder: a model tester (inputs).
- Symptom: `.import` stored `00601` as 601 in a `STRING` column, and rounded long numbers.
- Cause: An unknown type has NUMERIC affinity, and parsed floats were not compared with their fields.
- Fix: `.import` needs `--round` for a field that a floating-point type or SQLite's numeric affinity would change.
- Test: `TestImportRefusesFieldThatWouldChange`.
- Cost: `1.50` in a `MONEY` column needs `--round` too. Wrong guess: the type's name does not decide single precision; the column's marker does.
- Regression, found by a model tester: the check also refused `00601` for an `ANY` column of a `STRICT` table, which keeps the text. Fixed; `TestImportKeepsDigitsInAnAnyColumnOnlyOfAStrictTable`.
