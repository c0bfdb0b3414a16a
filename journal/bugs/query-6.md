# query-6

Status: open

- Finder: a model-written review of the known defects.
- Symptom: `NUMERIC` without a scale drops trailing zeros.
- Cause: It is stored as an integer or real.
- Fix: None; the difference stays. The zeros of existing rows are gone, and storing text would break the order and unique keys of existing indexes. New tables refuse to store or compare that text; on old ones the refusal was withdrawn, because stored text was derived that way.
- Test: expected failure `TestKnownTranslationBugs/UnscaledNumericDropsZeros`.
- New tables: The manual of 0.4.0 lists integer or real as the stored form, which libSQL, HTTP and backups expose. Text would not match the keys of existing tables, and refusing 1.50 would stop ordinary inserts of an equal number.
