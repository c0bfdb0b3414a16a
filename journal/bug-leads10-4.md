# leads10-4: a rebuild makes a typed table untyped (open)

- **Finder:** a model tester (clients). Release 0.4.0 has the bug.
- **Symptom:** After `drizzle-kit push`, `net * 19 / 100` gives 9 instead of 9.5.
- **Cause:** drizzle-kit creates the new table from its own schema, without the marker. Any rebuild through libSQL or HTTP that omits the marker has this effect.
- **Fix:** None. Change a typed table over the PostgreSQL protocol, or write its column types and the marker in the new table.
- **Failed attempts:** The renamed table inherited the marker of the dropped one. That was undone, because the table could then refuse its dates ([sql12-1](bug-sql12-1.md)) or every insert ([sql12-4](bug-sql12-4.md)). Refusing those rebuilds at the rename passed both reproducers, but was not kept: it refuses each rebuild of a pulled table with a date, timestamp or boolean, and drizzle-kit exits with 0 after the error.
- **Test:** `TestKnownBugRebuildLosesTyping`, an expected failure.
