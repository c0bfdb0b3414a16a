# query-29: jobs caused false reports and false conflicts

Status: closed

- **Finder:** a model-written review.
- **Symptom:** That of [inputs-19](inputs-19.md). Also, a long interactive transaction that had read `page_count` or `freelist_count` failed with 40001 without any other client.
- **Cause:** Its commit became a job, whose reservation changed both counts.
- **Fix:** Such a transaction commits on the writer, like one that has read a new root page.
- **Test:** `TestLongTransactionThatReadsTheFileSizeCommits` (internal/sql/sqltest).
- **Cost:** That commit is subject to the blocking timeout.
