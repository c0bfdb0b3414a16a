# translation4-1: `RENAME COLUMN` confuses the dependencies of a view or trigger (open)

- **Finder:** a model tester (translation).
- **Symptom:** After `customers.id` is renamed to a name that a joined table has, the view or trigger gives 0A000. Release 0.4.0 answered. After a rename in one table, a view can also miss the rebuild of another, and then divides 5.00 by 2 as integers, as 0.4.0 did (translation4-2).
- **Cause:** The fix of [sql-1](bug-sql-1.md) records each dependency by a token number, and `addDependencyComment` finds that token by its bare name. Columns of one name in several tables share the last such token.
- **Not attempted:** It must record the token of the reference itself, which needs no new format. The fix of sql-1 stays, because its bug stored wrong values silently.
- **Test:** `TestKnownTranslationBugs/RenamedColumnOfAJoinedTable` and `RebuildAfterARenameElsewhere`, expected to fail.
