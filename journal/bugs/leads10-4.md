# leads10-4: a rebuild made a typed table untyped

Status: partly open

- **Finder:** a model tester (clients). Release 0.4.0 has the bug.
- **Symptom:** After `drizzle-kit push`, `net * 19 / 100` gave 9 instead of 9.5.
- **Cause:** drizzle-kit creates the new table from its own schema, without the marker. Any rebuild through libSQL or HTTP that omitted the marker had this effect.
- **Fix:** The commit fails if a table without the client's own marker replaces a typed one (`internal/sql/session/rebuilt_typing.go`). An error at the rename would let a client commit the drop alone. `DROP TABLE` and `CREATE TABLE` without a copy or rename still define a new table.
- **Still open:** A rebuild in several transactions is refused at the drop only if its copy has a conventional name, such as `new_t`. With another name it cannot be distinguished from a plain drop, and a later refusal would leave the table missing.
- **Failed attempts:** The renamed table inherited the marker of the dropped one. That was undone, because the table could then refuse its dates ([sql12-1](sql12-1.md)) or every insert ([sql12-4](sql12-4.md)).
- **Tests:** `TestRebuildChangesTypingOnlyWithAMarker`, `TestLongRebuildWithoutMarkerIsRefused`, `TestRebuildWithoutMarkerKeepsTyping`, and `drizzle.js`, `knex.js` and `kysely.js` in `test/orms`. `TestKnownBugRebuildInSeveralTransactionsLosesTyping` is an expected failure.
- **Cost:** drizzle-kit cannot rebuild a typed table, and `push` exits with 0 after the error. An unrelated untyped table `new_t` prevents the drop of a typed `t` until it is marked.
