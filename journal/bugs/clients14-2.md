# clients14-2: a nested `FOR UPDATE` outside a transaction gave a syntax error

Status: closed

- **Finder:** a model tester (clients). It is a cost of the fix of [transactions-10](transactions-10.md).
- **Symptom:** Through libSQL and HTTP, `INSERT ... SELECT ... FOR UPDATE` on typed tables gave `near "FOR": syntax error`. Release 0.4.0 ignored the clause.
- **Cause:** `PrepareUncompiled` dropped the translation's refusal and its hint, and SQLite's error was reported.
- **Fix:** The client receives the refusal, whose hint says to remove the clause.
- **Test:** `TestNestedLockingClauseOfSQLiteClientIsRefusedWithHint`.
- **Cost:** The statement is still refused, so such a program needs that change at the upgrade.
- **Not built:** Accepting the clause in a request. The session that translates for libSQL and HTTP runs requests and interactive transactions alike, and in the latter the clause would silently lock nothing. Over the PostgreSQL protocol, an ignored `SKIP LOCKED` would select rows that others have locked.
