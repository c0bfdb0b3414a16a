# final13-1: an upsert in a trigger of 0.4.0 matches no new index on a `TIME(n)` cast (open)

- **Finder:** a model tester (SQL). It is a regression of the fix of [leads10-6](bug-leads10-6.md), and passes that of [sql12-2](bug-sql12-2.md).
- **Symptom:** After the unique index is created again, each write that fires the trigger fails with "ON CONFLICT clause does not match". Creating the trigger again repairs it.
- **Cause:** The new index has the new translation of the cast, and the stored trigger keeps the old one. SQLite compares the two expressions.
- **Likely fix (not attempted):** refuse a `DROP INDEX` that leaves a trigger without its conflict target. The fix of leads10-6 stays, because without it rows could not be deleted.
- **Test:** `TestKnownBugTriggerOfRelease040MatchesNoNewIndexOnTimeCast` (internal/protocol/pgwire) is an expected failure.
