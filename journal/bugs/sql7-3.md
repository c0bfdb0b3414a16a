# sql7-3: a second translation changed a dumped definition

Status: closed

- **Finder:** a model tester (SQL).
- **Symptom:** After psql had loaded a dump, a view with `abs(a - b)` gave 42804, a trigger wrote `'true'` for `is_paid::integer::text`, and a view over another view's sum gave 20 for 20.00.
- **Cause:** The stored text is translated again. The `+ 0.0` of the fix of [query-20](query-20.md) became a numeric addition, the cast to integer had no SQL, and the exact argument of an internal function was converted to SQLite's number.
- **Fix:** The addition is undone. A definition marks the cast with a comment where the value becomes text ([final9-1](final9-1.md)). An internal function receives the numeric column of a view unchanged.
- **Failed attempt:** Storing the cast only inside a cast to text missed `is_paid::integer || 'x'`.
- **Test:** `TestStoredDefinitionKeepsItsResultWhenItIsCreatedAgain`.
- **Cost:** None; [query-20](query-20.md) has another fix for `abs(-0)`.
- **Open:** A definition that 0.4.0 stored lacks the cast, and [sequences-3](sequences-3.md) remains. `quorate restore` translates nothing.
