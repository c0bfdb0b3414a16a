# ops14-2: the runbook's procedure left a full voter stalled

Status: closed

- **Finder:** a model tester (operations).
- **Symptom:** One voter's smaller volume filled to the last byte. After all rows were deleted, it stayed `STALLED`, also after `VACUUM` and a restart. The runbook forbade the wipe that made it ready in 2 s.
- **Cause:** The deletes follow the inserts in the log, and the voter waits to store an insert.
- **Fix:** The runbook has that step. No code changed: a node that dropped its own log to make room would count as a lost disk, which the operator must decide.
- **Test:** The tester followed the step on three nodes. There is no new Go test.
- **Cost:** None.
