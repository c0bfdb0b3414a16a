# leads10-5: a Knex insert failed if its last row omitted the last column

Status: closed

- **Finder:** a model tester (clients).
- **Symptom:** "no value for parameter 8: received 7 values".
- **Cause:** Knex's driver sends no trailing `undefined` value, and expects NULL.
- **Fix:** The libSQL server appends the NULLs, only for the text of Knex's multi-row insert. The first fix missed one after `.with(...)`. Elsewhere a missing value stays an error.
- **Test:** `TestOnlyKnexInsertGetsTrailingNulls`, and `knex.js` in `test/orms`.
- **Cost:** One more scan of such a statement.
