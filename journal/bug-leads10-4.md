# leads10-4: a rebuild made a typed table untyped

- **Finder:** a model tester (clients).
- **Symptom:** After `drizzle-kit push`, `net * 19 / 100` gave 9 instead of 9.5.
- **Cause:** drizzle-kit creates the new table from its own schema, without the marker.
- **Fix:** A table that is renamed to a marked typed table that the transaction has dropped inherits the marker. With the comment `quorate_untyped`, which Quorate may have written, the rename fails with a hint. The first attempt always added a constraint, and drizzle-kit then rebuilt the table at every push; its tables now get the comment.
- **Test:** `TestRebuildKeepsTableTyped`. The push was run by hand, twice in a row.
- **Cost:** One schema query for each `DROP TABLE`. The rows are copied before the marker exists, so they are not converted.
- **Open:** A rebuild whose `DROP` and `RENAME` are in different transactions (`TestKnownBugRebuildInSeveralTransactionsLosesTyping`), or that creates the table under its former name, gives an untyped table. A table without a marker passes on nothing.
