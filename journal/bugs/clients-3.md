# clients-3

Status: closed

- Finder: a model tester (clients).
- Symptom: A cascade deleted rows after `PRAGMA foreign_keys = OFF` in a libSQL or Go transaction.
- Cause: The adapter dropped the PRAGMA.
- Fix: `PRAGMA foreign_keys = OFF` takes effect inside a libSQL or Go transaction. Check the cascading child tables of such transactions.
- Test: `TestStreamTransactionCanDisableForeignKeys`
- Cost: None known.
