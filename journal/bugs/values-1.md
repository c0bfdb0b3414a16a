# values-1

Status: closed

- Finder: a model-written lead, which a developer reproduced.
- Symptom: `PRAGMA foreign_keys=OFF; BEGIN; COMMIT`, the dump of an empty database, failed in `quorate sql`.
- Cause: The shell sent the PRAGMA alone, which a node refuses.
- Fix: A transaction of only such PRAGMAs is not sent.
- Test: `TestScriptStatementsAreGroupedIntoTransactions`.
- Costs and limits: None known.
