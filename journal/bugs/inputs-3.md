# inputs-3

Status: closed

- Finder: a model tester (inputs).
- Symptom: A misspelled double-quoted name was a string in an interactive libSQL transaction, so a `DELETE` could remove every row.
- Cause: Transactions used the exceptions for rqlite clients.
- Fix: Queries and writes in a transaction have no such strings. Schema changes, and requests outside a transaction, keep the documented exceptions, which rqlite-js needs.
- Test: `TestTransactionHasNoDoubleQuotedStrings`.
- Costs and limits: One more scan of a statement with double quotes.
