# inputs-16

Status: closed

- Finder: a model tester (inputs).
- Symptom: `json` output omitted a transaction's empty results.
- Cause: Only a row or a lone statement started a result.
- Fix: `json` output has an array for an empty query result in a transaction.
- Test: `TestJSONOutputIncludesEmptyResults`.
- Limit: before a later statement's rows, the verb decides whether a statement has a result.
