# operations-2: the upgrade from 0.2.0 or 0.1.0 lost acknowledged writes

Status: closed

- **Finder:** a model tester (operations).
- **Symptom:** After the upgrade, the database differed from what the old release had acknowledged.
- **Cause:** Their log holds SQL, also of statements that they refused. The replay ran these with today's engine, which accepts prefixed parameter names and `ALTER COLUMN`, so they succeeded and later writes failed.
- **Fix:** The replay stops at either feature with the error for an uncertain replay, which asks for a checkpoint with the old release.
- **Test:** `TestReplayRefusesParameterNamesWithAPrefix`.
- **Cost:** Such a log needs one more start of the old release. Any other difference between the engines remains possible, so a checkpoint before the upgrade is the safe path.
