# sql-3

Status: closed

- Finder: a model tester (sql).
- Symptom: A parameter with two uses lost its time of day, offset or exactness.
- Cause: The first lowered use fixed its type, in another order than PostgreSQL's.
- Fix: Conflicting uses get PostgreSQL's type ([translation4-6](translation4-6.md)) or give 42P08, and `date($1)` reads a `timestamptz`. Look for timestamps at midnight that such statements stored.
- Test: `TestTranslationKeepsValuesOrRefuses/ReusedParameter`.
- Costs and limits: A first version also refused two uses in one `WHERE` clause, which PostgreSQL types the same way; an existing test showed that.
