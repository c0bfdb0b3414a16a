# bulk-6: the expiry falls behind on a saturated leader

Status: open

- **Finder:** the run at the [full size](../decisions/bulk-work.md#the-full-size-under-churn).
- **Symptom:** beside the rated load and an index build, the leader used 6.7 of 8 cores and deleted about 2,500 rows a second, of up to 5,000 inserted. The backlog reached 270,000 rows in 100 s. The next leader removed it in 30 s.
- **Cause:** the expiry takes a part of the writer's idle time, which gave 1,000 rows a second. Its minimum share applies only to a round that has found more than 65,536 rows, and that was not enough.
- **Workaround:** alert on `quorate_expiry_backlog_rows`, and give the nodes more cores.
- **Possible fix:** derive the minimum share from the backlog's growth. That raises the p99 of other writes.
- **Test:** none, since it has only appeared at the full size.
