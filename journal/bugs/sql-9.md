# sql-9

Status: closed

- Finder: a model tester (sql).
- Symptom: The last instant of a day became the next day in a `DATE`, and 00:00 in a `TIME(0)`.
- Cause: The rounded clock carried over.
- Fix: A date ignores it, and such a time gives 22008. Check dates that were sent as end-of-day timestamps.
- Test: `TestTranslationKeepsValuesOrRefuses/EndOfDay`.
