# bulk-6: the expiry fell behind on a saturated leader

Status: closed

- **Finder:** the run at the [full size](../decisions/bulk-work.md#the-full-size-under-churn).
- **Symptom:** beside the rated load and an index build, the leader deleted about 2,500 rows a second, of up to 5,000 inserted. The backlog reached 270,000 rows in 100 s.
- **Cause:** each step waited behind all queued writes, and the share of the writer did not depend on the rate at which rows expired.
- **Fix:** the expiry [reserves a share of the writer](../decisions/reserved-share.md) that follows that rate.
- **Test:** `TestExpiryKeepsUpOnASaturatedWriter` (internal/sql/job).
