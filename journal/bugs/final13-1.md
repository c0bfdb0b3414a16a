# final13-1: an upsert in a trigger of 0.4.0 matched no new index on a `TIME(n)` cast

Status: closed

- **Finder:** a model tester (SQL). It was a regression of the fix of [leads10-6](leads10-6.md).
- **Symptom:** After the unique index was created again, each write that fired the trigger failed with "ON CONFLICT clause does not match".
- **Cause:** The new index has the new translation of the cast, and the stored trigger keeps the old one. SQLite compares the two expressions.
- **Fix:** `CREATE UNIQUE INDEX` on such a cast gives 0A000 while such a trigger exists. The hint says to drop both and create them again.
- **Elsewhere:** Since [sql12-2](sql12-2.md), a new trigger failed in the same way if it was created before its index, or in the same query. A conflict target now has the old text only if an index has it.
- **Test:** `TestTriggerMatchesNewIndexOnTimeCast`.
- **Cost:** A migration that creates only the index again is refused. So is such an index on another column of the table, although the trigger would keep working. The check matches the trigger's text, so it misses a conflict target after a literal with a semicolon.
- **Rejected:** Refusing the `DROP INDEX`, which PostgreSQL and 0.4.0 allow. Giving the new index the old text needs the triggers of other tables, and so another catalog query than the one in the keyed transactions of 0.4.0.
