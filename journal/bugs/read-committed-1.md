# read-committed-1: a transaction with thousands of writes takes quadratic time

Status: closed

- **Finder:** a model reviewer.
- **Symptom:** A loop of `SELECT`, `SAVEPOINT`, `INSERT`, `RELEASE` beside one concurrent inserter took 3.8 s for 1,000 iterations and 20 s for 2,821. PostgreSQL did 4,000 in 2.6 s. A loop that undoes a successful write with `ROLLBACK TO` is as slow without any load.
- **Cause:** The private pages are rebuilt from the whole log whenever a statement has read a changed page, and at `ROLLBACK TO`.
- **Fix:** The transaction applies the rows of other commits to its private pages, and keeps the replaced pages for each savepoint. See [long-transactions](../decisions/long-transactions.md).
- **Test:** `TestLongTransactionFollowsOtherCommitsInLinearTime`.
