# final4-1: a `;` or an alias after `changes()` lets an unknown `last_insert_rowid()` give 0

Status: closed

- **Finder:** a model tester (transactions), against the fix of [transactions3-1](transactions3-1.md).
- **Symptom:** After an `INSERT` that stored no row, `SELECT last_insert_rowid(), changes();` gives 0. Without the `;` it is refused.
- **Cause:** `testsChangeCount` takes every unlisted token after `changes()` for a test of it, which exempts the statement.
- **Fix:** The function itself fails while its value is unknown, and `testsChangeCount` is gone. See [clients-13](clients-13.md).
- **Test:** `TestUnknownCounterFailsWhereItIsEvaluated`.
