# clients-5

Status: closed

- Finder: a model tester (clients).
- Symptom: after `ADD COLUMN`, a cached `INSERT ... RETURNING *` committed and gave QC000 at every execution.
- Cause: the columns were compared only when the result arrived, after the commit.
- Fix: a request that writes and has a plan with other columns runs interactively, so 0A000 precedes the commit. A request under a used key is still sent whole, for its stored result.
- Test: `TestTranscripts`, changed_columns.txt.
- Cost: one more comparison of the columns for each statement of a write.
