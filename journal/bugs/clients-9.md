# clients-9

Status: closed

- Finder: a model tester (clients).
- Symptom: JDBC could not create a trigger, and the attempt disabled its connection.
- Cause: JDBC splits at the semicolons. The first part started the refusal, and `END` was skipped up to Sync.
- Fix: the parts before one Sync are joined into one statement.
- Test: `TestTranscripts`, split_trigger.txt.
- Cost: none. If JDBC puts a Sync of its own inside the trigger, the script fails with 42601.
