# query-3

Status: closed

- Finder: a model-written review of the known defects.
- Symptom: A misspelled double-quoted name was a string in an interactive libSQL transaction, and in a result expression of a new view or table.
- Cause: Transactions used the exceptions for rqlite clients. An expression without an alias kept its quotes, because its text names the column.
- Fix: Queries and writes in a transaction have no such strings, and the query of `CREATE VIEW` and `CREATE TABLE AS` is compiled with checked names.
- Test: `TestTransactionHasNoDoubleQuotedStrings`, `TestDefinitionsAndValuesSurviveChanges/MisspelledNameInResultExpression`.
- Costs and limits: Outside a transaction, the whole right side of a comparison or assignment can still be a string. The manual promises that, and rqlite-js writes its values so.
