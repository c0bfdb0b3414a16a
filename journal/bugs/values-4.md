# values-4

Status: closed

- Finder: a model tester (clients).
- Symptom: The shell refused two forms that Quorate prints: a `timestamptz` with `+00` in the condition of `.copy`, and `9e999` in `.import`.
- Cause: The first is not the stored form, and the second overflows a double.
- Fix: `.copy` removes that offset before SQLite compares the text. `.import` reads `9e999` and `-9e999` as infinity in a floating-point column.
- Tests: `TestCopyRefusesTypeDependentCondition`, `TestImportAcceptsInfinityAsTheShellPrintsIt`.
- Costs and limits: Other offsets and other overflowing numbers are still refused.
