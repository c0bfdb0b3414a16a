# transactions-7: `FOR UPDATE` returned an outdated row after a failed lock request

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** After a failed `NOWAIT` and `ROLLBACK TO`, a successful `FOR UPDATE` returned an old balance, and the commit gave 40001.
- **Cause:** The failed request kept its first locks but dropped the version that they require. The next request skipped the locks that it held.
- **Fix:** Each lock stores that version, and every request that names the lock reports it. One value for the whole transaction, as the finder proposed, would also have moved it for unrelated rows.
- **Test:** `TestRowThatAFailedStatementLockedIsCurrent` (internal/sql/sqltest).
- **Cost:** None: a lock stays in the same allocation size class.
