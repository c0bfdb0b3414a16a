# locks8-1: near the limit of moved keys, a batched statement missed rows or overwrote newer values

Status: closed

- **Finder:** a model tester (locks). It came from an attempt at [jobs7-3](jobs7-3.md), which no release had.
- **Symptom:** A backfill through an `UPDATE OF` trigger reported success but missed 2,200 moved rows. A statement that assigned a constant visited 1,135 rows twice and undid acknowledged writes.
- **Cause:** Two wrong assumptions. One unconditional trigger does not mean that the moving write has fired all triggers. Assigning the same value again is not harmless after a client has changed it.
- **Fix:** Both exemptions are removed, so a write beyond the limit is refused again. Replaced rows beyond their [limit](jobs7-2.md) fail every statement, because `REPLACE` fires no update trigger.
- **Test:** `TestBatchedStatementVisitsEachRowOnceAtTheLimitOfMovedKeys` (internal/sql/sqltest).
- **Cost:** All of jobs7-3 was open again, until its own fix removed the limit.
