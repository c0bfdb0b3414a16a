# sql-12

Status: closed

- Finder: a model tester (sql).
- Symptom: A view that compares a date with a timestamp missed values in other forms.
- Cause: The audit saw only a call of `replace`.
- Fix: It gives 42804.
- Test: `TestTranslationKeepsValuesOrRefuses/OtherFormInViewComparison`.
